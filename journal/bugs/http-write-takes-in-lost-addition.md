# An HTTP write on top of one that a restore has lost counts that twice

**How it showed.** A sum had no value in a backup. Ana added 5, and Bo read that. After the restore he wrote 6 over HTTP with the base 5, and the sum was 6. When Ana sent her addition again it was 11.

**Cause.** It is that of [the same bug on devices](restore-counts-twice.md): a write merges with an empty field only if it says that its base may show what the record never held.

**Fix.** The node says so for each update that has a base, if its `seen` is from a history that the cluster has lost, or if it has no `seen` and the cluster has been restored. A writer whose `seen` is from after the restore is taken at its word.

**Test.** `TestAnHTTPWriteOnTopOfALostOneMakesOnlyItsOwnChange` in `internal/ops/backup/backup_test.go`.

**Cost.** Two bytes for each such op.
