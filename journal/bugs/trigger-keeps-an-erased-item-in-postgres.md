# A trigger kept an erased item in PostgreSQL

**Found by** an independent test of the fixes to the sinks.

**How it showed.** A trigger refused, as bad data, the row that an erasure had left. The old row stayed, with the erased name.

**Cause.** This came with [keeping the rows that a trigger refuses to change](passing-trigger-error-deletes-rows-or-stops-the-sink.md).

**Fix.** An exception of class 22 or 54 removes the row again. **With any other code the row stays,** since the feed does not say which changes are erasures. The sink then names the record, says that the row may have erased values, and holds `as_of` back. A fix that read the list of erasures [deleted good rows](unrelated-erasure-makes-the-sink-delete-good-rows.md), and was undone.

No sink can close the whole case. A trigger that refuses updates and deletes too leaves no statement that takes the value out of that row alone. The sink would have to disable the trigger or drop the table, which are the database owner's to decide. If only writes are refused, the row could be deleted, but the sink must first know that it holds an erased value. The feed sends a record's present state, and after an erasure sends every record of the space, so it would need a new mark on each. [A later fix](../known-bugs/server.md#a-row-behind-a-trigger) does without such a mark.

**Test.** [`TestARecordThatATriggerCallsBadDataLosesItsOldRow`](../../internal/ops/sink/settings_test.go). The test after it checks what the sink says in the other case.

**Cost.** None.
