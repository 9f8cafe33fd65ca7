# A backup could miss a file that was on its way to another space

**How it showed.** It was found by reading, in two forms. The backup asked the new space for the file before the copy, and the old one after that had
deleted its own. Or the new space had once erased the same file, and so had no row for it when the backup copied that space. Either way the backup
exited with 0.

**Cause.** A backup asked for each row once, and a space made no row for an erased file that it expected.

**Fix.** A backup asks again, at the end, for the files that had not arrived. An expected file always has a row, which is in transit if the file was
erased.

**Test.** `TestABackupAsksAgainForAFileThatHadNotArrived` in `internal/ops/backup/files_test.go`, and
`TestASpaceThatOnceErasedAFileHasARowForItBeforeItComesAgain` in `internal/edge/files/files_test.go`. Each shows one step, and not the whole race.

**Cost.** One more request for each unfinished upload.

**Review.** The first test fails if the backup does not ask again. The whole race was not run.
