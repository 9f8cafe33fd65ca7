# A device forgot some of the ids that were in the way of one large edit

**How it showed.** In the review of [an earlier fix](edit-does-not-say-what-it-had-heard.md). One edit was rejected as `id_taken` for 257 records. A later edit to the first of the records that had those ids did not say that its author had heard of that, so it could be rejected and kept.

**Cause.** The ids shared a list of 256 entries with the edit's writes. The Go client kept 1,000, and an edit can have 4,096 creates.

**Fix.** The SDK keeps every id that the verdict names, and the Go client all those of the last such edit.

**Test.** "an edit says that it had heard of the first of 257 rejected creates" in `js/client/test/restores.test.ts`, and `TestAnEditSaysThatItHadHeardOfTheFirstOfManyRejectedCreates` in `client/restore_test.go`.

**Cost.** About 15 bytes for each such id, for as long as the device remembers the rejection.

**Review.** Its tests fail with the fix undone. In the SDK we rejected 4,096 creates in one edit, and changed the first, a middle and the last of those records, with the rejection kept and dismissed. Each op said what it had heard. By reading, the Go client goes back to 1,000 ids at its next such rejection.
The SDK took 25 s of processor time to store that verdict on a busy machine. By reading, the cause is older: `noteUncreated` searches the queue once for each id.
