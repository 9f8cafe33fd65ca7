# A write whose `seen` is a bare position changes a record that a restore has brought back

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** While [cursors with no time](cursor-with-no-time-reaches-a-namesake.md) were mended. After a backup, a job leaves and a second takes its id. An HTTP writer reads the second, and keeps only the position from its cursor.
The restore brings the first job back, and the writer's edit changes that one.

**Cause.** A whole cursor says when an id last changed hands. A bare position does not, and the restored space has no trace of it.

**Fix.** None yet. The request and the space are the very same as if the writer had read the first job, so the only safe answer is to reject every such write after a restore.
That was built. It rejected ordinary edits for ever, and failed `TestABarePositionIsNotTrustedAfterARestore` and `TestAnHTTPWriteOnTopOfALostOneMakesOnlyItsOwnChange`, so it was not kept. A writer that passes its cursors back whole, as the guide says, is safe.

**Test.** `TestAWriteWithABarePositionReachesNoRecordThatARestoreHasBroughtBack` in `internal/ops/backup/known_test.go` is expected to fail.

**Cost.** None.
