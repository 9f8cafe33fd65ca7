# After a restore, an HTTP write to a lost record is applied to its namesake

**How it showed.** In the promise check's run of restores, with seed 8655. A job had moved away before the backup, and a second took its id after that. An HTTP writer added to the second, with the cursor of its read.
The restore had lost that job, and the addition was applied to the first, in its new space. Nobody was told.

**Cause.** A cursor from a lost history counts as having seen nothing, so the write is taken for a late edit to the record that left. [The fix for devices](restore-sends-an-edit-to-a-namesake.md) does not cover HTTP.

**Fix.** An HTTP writer names no [identities](positions-cannot-tell-namesakes-apart.md), and a cursor of one position cannot stand for those of a whole page. So a cursor now ends with the last position at which any id of its space passed from one record to another.
For a lost cursor, the node finds by the times in the log where the two histories part. The write is applied only to records that had come by then, or that its own request creates. If an id changed hands after that, in the lost history, no record is known to be the one that was read.
A write that could reach another record is rejected as `record_missing`, and kept, and its reason says to read again.

**Test.** `TestAnHTTPWriteWithALostCursorReachesNoNamesake` in `internal/ops/backup/moves_test.go`.

**Cost.** Some writes with lost cursors are rejected although their record is the right one: one that has been made again by hand, or any in a space where an id changed hands in the lost history. A lost cursor takes a binary search of the log.
[A cursor with no time](cursor-with-no-time-reaches-a-namesake.md), such as a bare position, has an entry of its own.

**Review.** The test fails with the fix undone, and the first reproduction passes. No write was found that reaches a namesake. [Two ordinary writes were rejected](replayed-write-is-taken-for-a-namesakes.md), and [a rejected create outlived an erasure](edit-by-another-name-outlives-erasure.md). Both are fixed.
