# A restore ended before an amendment's repairs had been made again

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** A restore point had been taken during a repair. Just after `restore` had ended, the cluster served unrepaired values.

**Cause.** The restored cluster repairs them in the background, and nothing waited for that.

**Fix.** The last request of a restore gets 503 until the repairs have ended, and the command repeats it as it does any other. If it runs out of tries, it reports the restore, and fails with a message about the repairs.
At first the node waited only 5 s, and then logged a warning while the command succeeded.

The cluster serves during the repairs, as it does after `migrate amend`.

**Test.** `TestARestoreWaitsForTheRepairsThatItsBackupLacks` and `TestARestoreFailsIfItsRepairsDoNotEnd` in `internal/ops/repair/repair_test.go`. Each failed without its fix.

**Cost.** A restore of a catalog with an amendment takes as long as the sweep. The command also fails if the sweep is held up with nothing to repair, as by a space in quarantine.
