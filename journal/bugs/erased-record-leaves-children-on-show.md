# A device showed the children of an erased record without it

**How it showed.** In the promise check's main run, with seed 8510, once an allowance for the children of withheld records had been taken out. Four devices showed 13 photos without their jobs, for up to 5 s.
Each job had been erased, and each device was behind. Nothing stored is wrong, and the photos had gone before those devices finished their sync. The allowance had hidden this all along.

**Cause.** An erasure turns the record's earlier ops in the log into purges. A device that is behind applies those in order, so it drops the job at the first op that it had missed, and each child only at that child's own, or at the erasure.
A child that only a pending edit has made stays until its verdict, since the SDK hides such a child only if its parent has moved (`hasGoneWithParent`). The Go client had both mistakes too.

**Fix.** A purge in a writer's change can only be an op that an erasure has emptied. In its place the SDK and the Go client now keep a tombstone: a deleted record with no values, which hides the children as any delete does.
It is not listed among the deleted records, no pending edit changes it, and the server's own purge removes it together with the children. To drop the children at once would be wrong, since one may be given another parent before the erasure.
When the server purges a record or announces its erasure, the device also hides the children that its queued edits create below it. That covers a parent that has expired too.

**Test.** The four under "a device that catches up with an erasure" in `js/client/test/erasure.test.ts`, and `TestNoChildShowsWithoutItsErasedParent` in `client/purge_test.go`. The promise check no longer has an allowance for this.

**Cost.** Until it reaches the erasure, a device that is behind lists the children among the deleted records.

**Review.** Without the tombstone, two of the SDK's tests fail, and Go's. Against a real node, an SDK device and a Go client caught up with eight histories: a job that they held or had never seen, that had moved in,
that was deleted and restored, that had given a child away, or whose id a namesake had taken after it left. After a relaunch both showed just what the server had, and no tombstone hid the namesake. Only the end of each sync was checked.
