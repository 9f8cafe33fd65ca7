# A recovery before the file store was mounted undid erasures and revocations

**Found by** an independent test of the operator's tools.

**How it showed.** The nodes came up before the shared store was mounted, and `cluster abandon` was run. A revoked token then read an erased record, even once the store was back.

**Cause.** The empty mount point was read as a store with no notes, and the recovery was recorded as complete.

**Fix.** The recovery waits until the store has the cluster's mark. If the operator adopts another store meanwhile, every other token is revoked.

**Test.** `TestARecoveryDoesNotTakeAMissingMountForAnEmptyStore` in [unproven_test.go](../../internal/ops/backup/unproven_test.go).

**Cost.** With auth, a recovered cluster serves nobody until its store is back or replaced.
