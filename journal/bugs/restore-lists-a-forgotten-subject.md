# A restore brought back the devices of a subject who had been forgotten

**Found by** an independent reading of the documents, which admitted it.

**How it showed.** `devices forget` was run after a backup. The restored cluster listed the subject's device again.

**Cause.** Nothing outside the shards recorded it.

**Fix.** It is noted in the file store, as a revocation is, and a restore that reads the note repeats it. Later backups do not carry that list.

**Test.** `TestASubjectStaysForgottenAfterARestore` in [lasting_test.go](../../internal/ops/backup/lasting_test.go).

**Cost.** The file store keeps the subject's name, as the log does.
