# An erased record was served long after a recovery had got its file store

**Found by** an independent test of the latest fixes.

**How it showed.** Users were let in as soon as the store was mounted, and read erased records for a while.

**Cause.** The repeat of the erasures had failed all through [the wait for the store](abandon-without-the-mount-undoes-erasures-and-revocations.md), and doubled its rest each time, up to five minutes.

**Fix.** It begins only once the revocations have been gathered.

**Test.** `TestARecoveryDoesNotTakeAMissingMountForAnEmptyStore` in [unproven_test.go](../../internal/ops/backup/unproven_test.go).

**Cost.** None.
