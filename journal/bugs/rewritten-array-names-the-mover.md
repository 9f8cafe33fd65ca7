# After an array is written afresh, the author of a lost value is not told

**How it showed.** A lens converted the parts of a job. Bo changed one, and Ana moved seven others into the job. Di's late change then replaced Bo's value. The conflict named Ana, and Bo's device never heard of it, which breaks P12.
A review of [the fix that writes arrays afresh](amend-misses-a-moved-item.md) found it in a third of the random histories that had such a rewrite.

**Cause.** The rewrite drops the array's cells, and with them their stamps. It began at the seventh small item, and then came with most moves.

**Fix.** None yet for an array that must be written afresh. The rewrite now waits until a fold takes a sixteenth of a relocation's steps, or until the array has taken half of what a rule that reads it can read. In a run of 24 moves there had been 18 rewrites, and there is now one.

We also ran with no rewrite at all. Every loser is then told, but an amendment stops repairing at the 39th move, which leaves wrong data, and a rule holds the tenth. To name the right loser, a new cell would have to keep each dropped write's stamp and value, which are what the rewrite is meant to drop.

**Test.** `TestTheAuthorOfALostValueIsToldAlthoughItemsHaveMovedInBesideIt` in `model/lens/restate_test.go`. `TestTheAuthorOfALostValueIsToldAlthoughItsArrayWasWrittenAfresh` in `model/lens/known_test.go` is expected to fail.

**Cost.** An array may have about 40 cells before it is written afresh, where it had about ten.
