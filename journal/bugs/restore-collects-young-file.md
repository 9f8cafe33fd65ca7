# A restore to a standby cluster deleted a new file at once

**How it showed.** A file that no edit named yet was restored to a cluster that had run for longer than the retention. The first sweep deleted it.

**Cause.** The row said since when the file was idle by the old shard's running time, and the collector compared that with the new shard's.

**Fix.** A restore or a split clears that time, so the wait starts again.

**Test.** `TestAnImportedFileBeginsItsWaitAgain` in `internal/shard/space/import_test.go`.

**Cost.** An unused file is kept for up to one more retention after a restore or a split.

**Review.** The test fails if the time is not cleared. Nothing else was tried.
