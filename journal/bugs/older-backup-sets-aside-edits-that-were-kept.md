# The restore of an older backup set aside edits that had been kept

**Found by** an independent test of [an earlier fix](set-aside-is-forgotten-by-a-second-restore.md), which caused it.

**How it showed.** Tuesday's backup was restored with `--set-aside`, and had Ana's edit. Monday's was restored later, and her edit was set aside.

**Cause.** An order covered whole epochs, and relied on its own backup to have the edits that were to stay.

**Fix.** An order records when its backup began. If an older backup is restored, edits from before that time are spared. That goes by the device's clock, so damage that was made before the newer backup and synced after it would return. To be exact, the order would need the head of every space.

**Test.** `TestALaterRestoreSetsAsideOnlyWhatTheFirstDid` in [lasting_test.go](../../internal/ops/backup/lasting_test.go).

**Cost.** None.

**Since release 0.4,** [an order covers whole epochs](../set-aside-covers-whole-epochs.md). This fix is deleted, damage cannot return, and the tests demand that the good edits are handed back.
