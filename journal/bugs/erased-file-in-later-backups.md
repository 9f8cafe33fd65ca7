# An erased photo stayed in every later backup

**How it showed.** Each backup began with the last one's files linked in, as the guide says. A photo that had been erased was carried from each to the
next.

**Cause.** A backup never removed a linked file that it did not list.

**Fix.** It removes them before it writes its manifest.

**Test.** `TestABackupDropsTheErasedFilesOfTheOneBefore` in `internal/ops/backup/files_test.go`.

**Cost.** None.

**Review.** The test fails if unlisted files are left. Nothing else was tried.
