# One damaged note closed a recovered cluster

**Found by** an independent test of [an earlier fix](revoked-token-works-after-abandon.md), which caused it.

**How it showed.** `since.json` in the file store was empty. After `cluster abandon` every user got 503, while `/readyz` said 200.

**Cause.** The nodes tried for ever to read every note, and readiness did not depend on that.

**Fix.** A damaged `since.json` only means that the lists are not known to be complete. Any other damaged note may have been a revocation, so every token is revoked, and the cluster opens. A node that cannot reach the store says that it is not ready.

**Test.** `TestADamagedNoteDoesNotCloseARecoveredCluster` and `TestARecoveredNodeIsNotReadyWhileItCannotReadItsFileStore` in [lasting_test.go](../../internal/ops/backup/lasting_test.go).

**Cost.** Everybody signs in again after such a recovery.
