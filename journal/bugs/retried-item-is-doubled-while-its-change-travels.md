# An addition that is made again doubles its item, if the change that brings it along is in another space

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** As the rest of [another bug](retried-item-is-doubled-after-a-move.md). Ana's addition of a saw is rejected or lost, the job moves, and she changes the saw. She makes the addition again while that change is pending, or does not follow the job's new space. The job then has two saws, which is a conflict.

**Cause.** Only the change's conflict proves that it has met no saw, and only the feed of the space that decides it brings that.

**Fix.** None yet. The fix for the other bug uses that proof once the device has it, and makes the rest a conflict. To wait for the proof would hold up the whole queue until every space that the job may have reached has answered, and a device may not be allowed to read that space at all.

**Test.** "it adds no item twice then either" in `js/client/test/moves.test.ts` is expected to fail.

**Cost.** None.
