# After an array is written afresh, some authors of lost values are still not told

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In the random histories for [the fix that spares each writer's last edit](rewritten-array-names-the-mover.md). An old app changes a converted part, and a new app moves thirty others into its job.
A late change then replaces the old app's value. The conflict names the mover, and the old app's device never hears of it.

**Cause.** The rewrite spares only a writer's last edit, and only if that leaves room. Even a spared cell is pruned if it is a plain one in a slot that the rewrite writes. And a mover's cell may [already have taken its place](loser-of-an-item-is-forgotten.md).

**Fix.** None yet. We also had restatements pass on the notes of who has changed which item, and leave none of their own. That told nobody more in the 40 histories.
With no rewrite at all, an amendment stops repairing at the 39th move, which leaves wrong data, and a rule holds the tenth. That is worse than a conflict which names the wrong loser, so the rewrite stays.

**Test.** `TestAnOldAppIsToldOfItsLostValueAlthoughItsArrayWasWrittenAfresh` in `model/lens/known_test.go` is expected to fail.

**Cost.** None.
