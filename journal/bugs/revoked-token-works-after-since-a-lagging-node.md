# A revoked token worked after a restore with a lagging node's directory

**Found by** an independent test of backups.

**How it showed.** One node was down while Bo's token was revoked, and only its disk outlived the cluster. `restore --since` with that directory said that revoked tokens stay revoked, and Bo's token then read a record.

**Cause.** A node's copy counted as complete if it had every revocation that the backup knew. That shows only that it is as new as the backup.

**Fix.** A node's copy adds what it has, and never counts as complete. Without the file store or the running cluster, the restore revokes every token.

**Test.** `TestARevocationOutlivesARestore` in [restore_test.go](../../internal/edge/api/restore_test.go).

**Cost.** Everybody signs in again after such a restore, even if that node had missed nothing.
