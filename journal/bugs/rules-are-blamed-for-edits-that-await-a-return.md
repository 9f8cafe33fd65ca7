# The rules are said to hold edits that wait for what a restore has lost

**Found by** the check of a record's life.

**How it showed.** The check opened the rules, and waited in vain for `/v1/admin/rules` to list no held edit. The nodes' goroutines showed that none was being carried.

**Cause.** [A fix](edit-returns-before-its-records-create.md) had begun to hold an edit whose record a restore has lost, with the rows that hold an edit for a rule. The count of the edits that wait for a rule took in all those rows.

**Fix.** It counts only the edits whose verdict is `rule_undecided`.

**Test.** `lab/checks/lifecycle/run.test.ts`, which did not end without the fix.

**Cost.** None.
