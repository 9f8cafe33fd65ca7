# An import dropped a row whose id another collection had

**Found by** an independent test of the back office.

**How it showed.** A repair had the id of a job on the other side of a partition. It was called "already there".

**Cause.** Every taken id that was not on show counted as a deleted record.

**Fix.** The history says why the record is not on show. The row is bad unless somebody deleted the record or made it leave the collection, or it has the row's values.

**Test.** `TestARowIsBadIfAnotherCollectionHasItsID` in `internal/ops/cli/import_upsert_test.go`.

**Cost.** One more request for such a row.
