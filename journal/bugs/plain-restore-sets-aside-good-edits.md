# A plain restore set aside edits that came after the only order

**Found by** an independent test of [an earlier fix](set-aside-is-forgotten-by-a-second-restore.md), which caused it.

**How it showed.** Monday's backup was restored with `--set-aside`, and Tuesday's was taken. Monday's was restored again, and then Tuesday's. An edit from after Tuesday's backup was set aside.

**Cause.** Only the latest order was kept, and a restore that took an order over replaced it. The third restore took over that copy, although its backup descended from the original.

**Fix.** Orders are a set, and none is ever changed. A restore takes one over only if its backup descends neither from that nor from a copy of it, and a copy holds only in its own lineage.

**Test.** `TestAnOrderCoversTheEpochsBeforeItAndNoLaterOne` in [lasting_test.go](../../internal/ops/backup/lasting_test.go).

**Cost.** None.
