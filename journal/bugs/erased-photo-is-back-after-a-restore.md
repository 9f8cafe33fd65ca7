# An erased photo was back after a restore

**Found by** an independent test of the operator's tools.

**How it showed.** A photo was uploaded before a backup and attached after it, and its job was erased. After the restore it could be downloaded by its hash.

**Cause.** Nothing in the backup tied the photo to the job, and the list of erasures had no files.

**Fix.** [The list has them now](restore-erases-a-photo-that-another-record-names.md), and a restore erases each again unless something names it.

**Test.** `TestARestoreErasesJustTheFilesThatTheFirstErasureTook` in [planted_test.go](../../internal/services/erasure/planted_test.go).

**Cost.** One call for each such file.
