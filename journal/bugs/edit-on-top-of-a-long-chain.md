# A write to a list conflicted with its author's own last write

**How it showed.** In the promise check, an old app changed an item of a list that many had raced for, while its previous edit was pending. Nothing was rejected or lost, and the two edits were listed as a conflict.

**Cause.** [A change to a rejected item is a conflict](rejected-change-comes-along.md). Whether the item was rejected takes the record's cells to tell, and a conflict with no room for them was always shown.

**Fix.** Such a conflict is chained, so it shares its cells with the record's others.

**Test.** `TestALongChainDoesNotMakeAnEditOnTopAConflict` in `model/lens/rebase_test.go`.

**Cost.** One more chained conflict for such a write.

**Review.** Its test fails when the fix is taken out of the Go code. The code was read, and no other case was run.
