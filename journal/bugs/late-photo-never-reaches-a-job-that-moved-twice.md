# A late photo never reaches a job that has moved twice

**Found by** an independent test of access and files.

**How it showed.** A job moved from A to B to C, and its photo was uploaded to A more than twice the retention later. C answered 404 for good.

**Cause.** C finds the bytes through B's row for the file, and B had dropped that row as unused.

**Fix.** A row that still waits for bytes from another space counts as used.

**Test.** `TestAVeryLateUploadReachesARecordThatHasMovedTwice` in `internal/edge/files`.

**Cost.** If the file never comes, the row stays, and counts 64 KiB towards the space's quota.
