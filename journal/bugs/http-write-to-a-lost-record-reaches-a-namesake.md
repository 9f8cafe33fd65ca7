# After a restore, an HTTP write to a lost record is applied to its namesake

**How it showed.** In the promise check's run of restores, with seed 8655. A job had moved away before the backup, and a second took its id after that. An HTTP writer added to the second, with the cursor of its read.
The restore had lost that job, and the addition was applied to the first, in its new space. Nobody was told.

**Cause.** A cursor from a lost history counts as having seen nothing, so the write is taken for a late edit to the record that left. [The fix for devices](restore-sends-an-edit-to-a-namesake.md) does not cover HTTP.

**Fix.** None yet, and nothing has been tried.

**Test.** `lab/bugs/http-write-to-a-lost-record-reaches-a-namesake.test.js`, which is expected to fail.

**Cost.** None.
