# After a restore, a device shows an entity that it has deleted, and fails every write to it

**How it showed.** In the promise check's run of restores, with seeds 8613 and 8628, calls of the SDK failed as `record_deleted` on customers that it showed. The device had a pending delete of the customer, and the restore had lost her record.
That lasts until the delete has its verdict. The calls queue nothing.

**Cause.** The pending delete lies on a record that does not exist. A reader takes that for a missing entity, which any order implies. A writer creates it, and the check of that create finds it deleted.
[The same loss](restore-strands-an-edit-to-an-entity.md) has the delete itself rejected.

**Fix.** Both clients take a missing entity with a pending delete for a deleted one. If a later reference brings it back, a write to it begins with a restore and a create.

**Test.** "an entity stays deleted if a restore loses its record …" in `js/client/test/restores.test.ts`, and `TestAnEntityStaysDeletedIfARestoreLosesItsRecord` in `client/restore_test.go`.

**Cost.** None.

**Review.** The SDK's test fails with the reader's part of the fix undone. In both clients the lost entity was then restored and written, and named again and deleted. Each showed what it should.
The SDK refuses a create of it as deleted. The Go client queues one and shows nothing, as it does without a restore.
