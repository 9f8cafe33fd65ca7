# After an array is written afresh, the author of a lost value is not told

**How it showed.** A lens converted the parts of a job. Bo changed one, and Ana moved seven others into the job. Di's late change then replaced Bo's value. The conflict named Ana, and Bo's device never heard of it, which breaks P12.
A review of [the fix that writes arrays afresh](amend-misses-a-moved-item.md) found it in a third of the random histories that had such a rewrite.

**Cause.** The rewrite drops the array's cells, and with them their stamps. It began at the seventh small item, and then came with most moves.

**Fix.** None yet for an array that must be written afresh. The rewrite now waits until a fold takes a sixteenth of a relocation's steps, or until the array has taken half of what a rule that reads it can read. In a run of 24 moves there had been 18 rewrites, and there is now one.

We also ran with no rewrite at all. Every loser is then told, but an amendment stops repairing at the 39th move, which leaves wrong data, and a rule holds the tenth.

We then let the emptying keep the cells of each other writer's last edit. That alone told nobody, since the cells of the rewrite end the earlier claims in a chained conflict. With those cells ending no claims either, Bo was told after 25 and 30 moves, also if he had made a second edit.
That was built only in Go. It changes what Apply does, so the specification, TypeScript and the reference must change with it, and it has not been run against the other tests. Each writer would also keep a cell, so an array with dozens of writers would no longer shrink.

**Test.** `TestTheAuthorOfALostValueIsToldAlthoughItemsHaveMovedInBesideIt` in `model/lens/restate_test.go`. `TestTheAuthorOfALostValueIsToldAlthoughItsArrayWasWrittenAfresh` in `model/lens/known_test.go` is expected to fail.

**Cost.** An array may have about 40 cells before it is written afresh, where it had about ten.
