# After an array is written afresh, the author of a lost value is not told

**How it showed.** A lens converted the parts of a job. Bo changed one, and Ana moved seven others into the job. Di's late change then replaced Bo's value. The conflict named Ana, and Bo's device never heard of it, which breaks P12.
A review of [the fix that writes arrays afresh](amend-misses-a-moved-item.md) found it in a third of the random histories that had such a rewrite.

**Cause.** The rewrite drops the array's cells, and with them their stamps. It began at the seventh small item, and then came with most moves.

**Fix.** The rewrite waits until a fold takes a sixteenth of a relocation's steps, or until the array has taken half of what a rule that reads it can read. In a run of 24 moves there had been 18 rewrites, and there is now one.

It then spares the cells of each other writer's last edit, and its own cells end no claims in a chained conflict. A restatement says so by emptying the array with null, so older logs read as they did.
The server drops all the cells, as before, if those would leave more than half of them or would crowd a rule. The specification, Go and TypeScript agree. The reference has no restatements.
[Some authors are still not told](rewrite-drops-an-authors-cell.md).

**Test.** `TestTheAuthorOfALostValueIsToldAlthoughItemsHaveMovedInBesideIt` and `TestTheAuthorOfALostValueIsToldAlthoughItsArrayWasWrittenAfresh` in `model/lens/restate_test.go`, and "the author of a lost value is told, although its converted array has been written afresh" in `js/client/test/items.test.ts`.
In 40 random histories with three other writers and 18 to 31 moves, the author had been told in 5, and is now in 25. With no rewrite at all it is 30. In 40 more, the records were the same with and without the fix, before and after an amendment, and a late write that clashed with nothing had no conflict.

**Cost.** An array may have about 40 cells before it is written afresh, where it had about ten. It then keeps a cell or two for each other writer, and a server may work out the rewrite twice. Nodes and devices must upgrade together. The SDK's size guard [is raised](../test-changes.md#the-core-may-take-145000-bytes).

**Review.** We played 62 histories of 26 moves into one array, with other writers and late changes and removals by both versions, with the code before and after the fix. The records were the same, but for two items that [now come back repaired](amend-misses-an-item-that-came-back.md).
The same writes had conflicts. Some of those name more losers, among them the mover, who was named 60 times and had been 51. We did not try TypeScript, or a rule that reads the array.
