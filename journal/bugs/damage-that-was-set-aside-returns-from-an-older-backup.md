# Damage that had been set aside returned when an older backup was restored

**Found by** reasoning about [an earlier fix](older-backup-sets-aside-edits-that-were-kept.md).

**How it showed.** A device made a bad edit before Tuesday's backup, and synced it afterwards. Tuesday's backup was restored with `--set-aside`. When Monday's was restored later, the edit was applied.

**Cause.** An older backup lacks good edits too, and only their dates told them from the bad ones.

**Fix.** An order records where each space's log ended in its backup. An edit is spared only if it was made before that backup and also applied within it.

**Test.** `TestDamageThatWasMadeOfflineStaysAsideWhenAnOlderBackupIsRestored` in `internal/ops/backup/lasting_test.go`, which failed without the fix.

**Cost.** `restore --set-aside` reads the backup once more, and an order takes 26 bytes for each space. A cluster's orders have room for about 40,000 spaces in all. Beyond that, and for an order of release 0.2, the date alone still decides. By reasoning, an edit that had followed its record to another space is compared with the wrong log, and can be set aside needlessly.

**Since release 0.4,** [an order covers whole epochs](../set-aside-covers-whole-epochs.md). This fix is deleted, damage cannot return, and the tests demand that the good edits are handed back.
