# An amendment did not list a deleted record that it could not repair

**Found by** an independent test of the operator's tools.

**How it showed.** A wrongly merged sum had left the history, and its job was in the bin during the amendment. `migrate amend` succeeded, and the job was later restored with 1200 cm for 210.

**Cause.** The list had only live records.

**Fix.** It has deleted ones too.

**Test.** `TestADeletedRecordIsListed` in `internal/ops/repair/unrepaired_test.go`, which failed without the fix.

**Cost.** An operator may be asked to check records that nobody will restore.
