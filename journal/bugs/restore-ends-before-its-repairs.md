# A restore ended before an amendment's repairs had been made again

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** A restore point had been taken during a repair. Just after `restore` had ended, the cluster served unrepaired values.

**Cause.** The restored cluster repairs them in the background, and nothing waited for that.

**Fix.** A restore waits as `migrate amend` does, for up to 5 s. If the repair takes longer, the node logs a warning, and the command still succeeds. We did not make it fail, since it cannot be run again, and a large cluster's sweep may take that long with nothing to repair.

**Test.** `TestARestoreWaitsForTheRepairsThatItsBackupLacks` in `internal/ops/repair/repair_test.go`, which failed without the fix.

**Cost.** A restore of a catalog with an amendment takes up to 5 s longer.
