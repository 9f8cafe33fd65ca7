# A Go app whose first launch met a full disk crashed at every later one

**Found by** an independent test of devices.

**How it showed.** The first `OpenFile` left half a file. Later launches died of `SIGBUS`.

**Cause.** bbolt takes any file that is not empty for a whole one.

**Fix.** Under the file's lock, `OpenFile` empties one that is shorter than a new file and has had no commit. That also mends what an earlier release left. A fault or a panic in bbolt is now an `ErrDamaged`, and `OpenFile` no longer commits, so it needs no room.

**Test.** `TestAFileThatAFullDiskLeftUnfinishedOpens` in [file_test.go](../../client/file_test.go).

**Cost.** None.
