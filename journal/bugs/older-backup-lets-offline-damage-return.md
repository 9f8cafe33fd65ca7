# Edits that were set aside return when an older backup is restored

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** An edit was made before Tuesday's backup and synced after it. Restoring that with `--set-aside` kept it out. Restoring Monday's with `--since` applied it.

**Cause.** By reasoning, the second restore goes by the time at which the device made the edit.

**Fix.** An order [records where each log ended](damage-that-was-set-aside-returns-from-an-older-backup.md).

**Test.** It is in [lasting_test.go](../../internal/ops/backup/lasting_test.go).

**Cost.** None so far.

**Since release 0.4,** [an order covers whole epochs](../set-aside-covers-whole-epochs.md). This fix is deleted, damage cannot return, and the tests demand that the good edits are handed back.
