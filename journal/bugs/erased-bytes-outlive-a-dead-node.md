# An erased file's bytes stayed for up to 12 hours if a node died

**How it showed.** A node erased the row of a file that had been in transit, and died before it had deleted the bytes.

**Cause.** Only the next sweep, or the space's next erasure, looked at the trash. An erasure also looked only at its first 16,384 files.

**Fix.** Each shard's leader deletes the bytes of all erased files in the trash within half a minute, and again every 20 minutes until a sweep forgets them.

**Test.** `TestALeaderDeletesTheBytesOfAnErasedFileThatADeadNodeHasLeft` in `internal/edge/files/files_test.go`.

**Cost.** The leader lists the files of each space that has trash twice a minute.

**Review.** With leaders deleting nothing, the test fails. Nothing else was run against it.
