# A restore repeated the erasures of a rehearsal

**Found by** an independent test of the operator's tools.

**How it showed.** Somebody practised an erasure and a backup in a rehearsal. A restore of production's later backup, from the same directory, erased that record and did not say so.

**Cause.** A rehearsal has the id of its original, and the restore read every backup beside its own that had this id.

**Fix.** A backup of another epoch gives only its revocations if the restored history has had a backup since, and the command says so. If it has had none, the files are the same as when that cluster has really taken over. Its erasures are then repeated, and the command names the backup.

**Test.** `TestARestoreRepeatsTheErasuresOfASuccessorAndNotThoseOfARehearsal` in [sources_test.go](../../internal/ops/backup/sources_test.go).

**Cost.** None.
