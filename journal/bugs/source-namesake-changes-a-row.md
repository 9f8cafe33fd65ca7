# A record with a row's id in another space changed that row

**Found by** the model that fixed the source's other bugs.

**How it showed.** A device made a record in a second space, under an id that a row had. Its values were written to the row, whose own record kept the old ones.

**The cause.** Write-back read the record wherever the feed had named it.

**The fix.** It also looks where the row's record should be. If that is another, the row is left alone and listed. The same second look keeps a child from being listed as deleted when a restore has left a lead to the wrong space, which a random day showed in the first version of the comparison.

**The tests** are `TestANamesakeInAnotherSpaceDoesNotTakeTheRow` and `TestAChildIsLookedForWhereItsParentIs`.

**The cost.** A second read for a record that has just moved.
