# The upload of a file that had once been erased removed every earlier restore point

**Found by** an independent test of the operator's tools.

**How it showed.** A job with a photo had been erased before the continuous backup began. The same photo was attached to another job, and `--erase-within` later all earlier points were gone.

**Cause.** A point had one hash of a space's erased files, so a file that stopped being erased looked like an erasure.

**Fix.** A point lists the erased files, and only a new one counts.

**Test.** `TestAnErasedFileThatIsUploadedAgainCostsNoRestorePoint` in `internal/ops/backup/follow_erasure_test.go`, which failed without the fix.

**Cost.** A point's contents have a line for each erased file.
