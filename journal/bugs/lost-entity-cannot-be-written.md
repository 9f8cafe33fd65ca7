# After a restore, a device shows an entity that it has deleted, and fails every write to it

**How it showed.** In the promise check's run of restores, with seeds 8613 and 8628, calls of the SDK failed as `record_deleted` on customers that it showed. The device had a pending delete of the customer, and the restore had lost her record.
That lasts until the delete has its verdict. The calls queue nothing.

**Cause.** The pending delete lies on a record that does not exist. A reader takes that for a missing entity, which any order implies. A writer creates it, and the check of that create finds it deleted.
[The same loss](restore-strands-an-edit-to-an-entity.md) has the delete itself rejected.

**Fix.** None yet, and nothing has been tried.

**Test.** `lab/bugs/lost-entity-cannot-be-written.test.js`, which is expected to fail.

**Cost.** None.
