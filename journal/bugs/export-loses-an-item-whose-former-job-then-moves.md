# An export lost an item whose former job then moved

**Found by** an independent test of the fixes to exports.

**How it showed.** During an export, a visit went from one job to another, and the first job then moved to another space. Neither had the visit.

**Cause.** This came with [showing a space as of one moment](export-leaves-out-a-record-that-changes-collection.md). The job that stayed was shown as of that moment, and the one that moved as it was later.

**Fix.** An item whose former parent has left is shown where it is now. That cannot help if its new parent has been sent by then, since a line that has gone cannot be changed. The item could also be there twice, or be lost if the new parent was the one that left.

So the export notes each entry that it sends. At its end it asks each space that has had a move for the entries that have changed parents meanwhile, and fails unless each was sent once. The node logs why. To hold all moves back, as a backup does, would let one slow reader stop them for as long as it liked. That was not built.

**Test.** [`TestAnExportHasAnItemWhoseFormerParentThenMoves` and `TestAnExportHasAnItemOnceOrFailsIfEitherParentMoves`](../../internal/edge/api/export_test.go).

**Cost.** Such an export must be made again. Every export reads each list's entries twice and keeps 8 bytes for each, and scans the lists of the spaces that have had moves.
