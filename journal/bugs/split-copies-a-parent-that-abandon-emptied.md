# A split that was waiting for its parent copied it after `cluster abandon` had emptied it

**Found by** two tests of `cluster abandon`, on a machine so busy that the split began before the command.

**How it showed.** Half of a shard's spaces were empty after the recovery, although an older disk or a backup had their records.

**Cause.** An attempt at a split checks once, at its start, that no shard is waiting to be filled after a recovery. One that began earlier passed that check, and waited up to 10 s for its parent. The parent then began again with nothing, and the new shard took that for its whole copy. So nothing filled it later.

**Fix.** An attempt notes the epoch first, and ends if that has changed before it freezes, imports or closes anything.

**Test.** `TestASplitWaitsUntilARestoreHasFilledItsParentAgain` in `internal/ops/backup` now lets the attempt begin first. It then failed each time.
