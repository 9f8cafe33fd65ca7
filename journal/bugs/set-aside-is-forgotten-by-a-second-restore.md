# A second restore of one backup forgot that edits had been set aside

**Found by** an independent test of recovery.

**How it showed.** A backup was restored with `--set-aside`, and later again without. A device that had stayed away applied its damage.

**Cause.** A restore took the order only from the manifest that it restored. A restore that was run again once it had reached its erasures also ignored a new `--set-aside` or `--since`.

**Fix.** The order is one of the lists that a restore gathers from every source. Its epoch is not in an earlier backup's lineage, so the new cluster takes it over under its own epoch. [The first way of doing so](plain-restore-sets-aside-good-edits.md) covered too much. A repeated command adds what it knows.

**Test.** `TestEditsStayAsideWhenTheSameBackupIsRestoredAgain` and `TestARestoreThatIsRunAgainObeysItsNewOrder` in [lasting_test.go](../../internal/ops/backup/lasting_test.go).

**Cost.** To restore again does not take the order back. Apps can still resend such edits.
