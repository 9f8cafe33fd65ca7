# An upsert succeeded, and left an item that a deleted record's row listed

**Found by** an independent test of the later fixes.

**How it showed.** A file gave a visit to a job that had been deleted. Every run said "1 updated", and the first job kept the visit.

**Cause.** By reading, the importer took any item that a row listed to be moving, even if that row could not take it.

**Fix.** [The row that drops such an item is bad](typo-in-an-upsert-deletes-a-moving-item.md).

**Test.** `lab/bugs/upserts-that-move-items.test.js`.
