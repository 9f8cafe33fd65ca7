# A read of the deleted records of a union gave the live ones

**How it showed.** In an audit from the documents. On a collection that is made from others (a union, an array's items, or shared values), `deleted=true` over HTTP returned the live records, and 404 for a deleted one. So did the console's "Deleted" tab. A job that erased whatever was in the bin would have erased live records. In the SDK, `list({ deleted: true })` was always empty there.

**Cause.** Such collections are read by code of their own, which never looked at the option.

**Fix.** Both now work out the collection with its deleted and hidden sources included, so that each row has the id that it would have beside the live ones, and then keep only the deleted rows. A shared value that a later reference has brought back is not among them. Nor is an item that was taken out of its array, which nothing can restore. The Go client has no such read.

**Test.** `TestDeletedRecordsOfACollectionThatIsMadeFromOthers` in `internal/edge/api/read_test.go`, and "the deleted records of a collection that is made from others are listed, and can be restored" in `js/client/test/composed-conflicts.test.ts`.

**Cost.** To read one such deleted record reads all of the collection's sources in the space.

**Review.** In 49 random histories of 45 steps, with namesakes, deletes, restores and erasures, the three kinds of collection were compared after each step: pages of one record and of all, single reads, the SDK's list and a live query. They always agreed.
So they did with a filter and a partition before those steps. Three things were wrong, and are fixed: [to erase a listed record could erase its live namesake](erasing-a-deleted-record-takes-its-namesake.md), a listed record had no history,
and deleted sources did not count as work, so a read of over 64 MiB of them was never given the longer wait. `TestACollectionThatIsMadeFromManyLargeRecordsCanBeReadAndWritten` shows the last.
A restore of a listed item of an array is rejected as `invalid`, and so is the console's button for one, since it is the parent that must be restored. The guide now says so.
