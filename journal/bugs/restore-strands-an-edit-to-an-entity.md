# After a restore, an edit to an entity is rejected as missing, although every read shows it

**How it showed.** In the promise check's run of restores, with seed 8613, an update and a delete of a customer were rejected as `record_missing`, and so was each retry. The customer was there, because orders named her.
The edits are kept, but neither can ever be applied until somebody else writes to that customer.

**Cause.** An entity has no record until its first write, which creates one. These devices had seen that record, so their edits had no create, and the restore lost it.

**Fix.** None yet, and nothing has been tried.

**Test.** `lab/bugs/restore-strands-an-edit-to-an-entity.test.js`, which is expected to fail.

**Cost.** None.
