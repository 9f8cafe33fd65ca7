# An HTTP write on top of one that a restore has lost counts that twice

**How it showed.** A sum had no value in a backup. Ana added 5, and Bo read that. After the restore he wrote 6 over HTTP with the base 5, and the sum was 6. When Ana sent her addition again it was 11.

**Cause.** It is that of [the same bug on devices](restore-counts-twice.md): a write merges with an empty field only if it says that its base may show what the record never held.

**Fix.** The node says so for each update that has a base, if its `seen` is from a history that the cluster has lost, or if it has no `seen` and the cluster has been restored. A writer whose `seen` is from after the restore is taken at its word.

**Test.** `TestAnHTTPWriteOnTopOfALostOneMakesOnlyItsOwnChange` in `internal/ops/backup/backup_test.go`.

**Cost.** Two bytes for each such op.

**Review.** After a restore every HTTP write with a base and no cursor is marked, for good, so I looked for harm to ordinary ones. I played 42 random histories of three writers on two versions, before a restore and after it, with a sum, a text, a set, an array, a map, a list and a renamed field. Every value and verdict was the same. One history had a second conflict, for a write that had one already.
