# An export lost an item whose former job then moved

**Found by** an independent test of the fixes to exports.

**How it showed.** During an export, a visit went from one job to another, and the first job then moved to another space. Neither had the visit.

**Cause.** This came with [showing a space as of one moment](export-leaves-out-a-record-that-changes-collection.md). The job that stayed was shown as of that moment, and the one that moved as it was later.

**Fix.** An item whose former parent has left is shown where it is now. **One case is still open:** if its new parent has been sent by then, the export lacks it. By reasoning, it is there twice if the former parent was sent before it left, and it can be lost if the new parent is the one that leaves.

**Test.** [`TestAnExportHasAnItemWhoseFormerParentThenMoves`](../../internal/edge/api/export_test.go). [The test of the open case](../../internal/edge/api/export_known_test.go) is expected to fail.

**Cost.** None.
