# A trigger kept an erased item in PostgreSQL

**Found by** an independent test of the fixes to the sinks.

**How it showed.** A trigger refused, as bad data, the row that an erasure had left. The old row stayed, with the erased name.

**Cause.** This came with [keeping the rows that a trigger refuses to change](passing-trigger-error-deletes-rows-or-stops-the-sink.md).

**Fix.** An exception of class 22 or 54 removes the row again. With any other code the row at first stayed, since the feed does not say which changes are erasures. When a trigger refuses a row, the sink now reads the cluster's list of erasures. It removes the old row if its space has had one since an hour before `as_of`. The row returns once the trigger takes it.

**Test.** [`TestARecordThatATriggerCallsBadDataLosesItsOldRow` and `TestAnErasedItemLeavesARowThatATriggerKeepsRefusing`](../../internal/ops/sink/settings_test.go). The second failed before the last part.

**Cost.** Each transaction that a trigger refuses reads the whole list. Other refused rows of such a space are removed too. If a trigger also refuses the removal, the sink can only say so.
