# After a restore, an edit is rejected because its author once failed to create its record's id

**How it showed.** In the promise check's run of restores, with seed 8301 on five nodes. A device's create had been rejected as `id_taken`. It heard so, and later edited the record that has the id. A restore lost that edit.
Sent again, it was rejected as `record_missing`, and so was each retry. The device keeps the edit, and the same change can be made by hand.

**Cause.** The server tells an edit to the other record from one to the failed create by whether its `seen` has passed the rejection. A restore sets `seen` to 0.

**Fix.** An op says instead which rejection its author had heard of. It follows the rejected create, under the tag of its own space, which no other entry has there. The space marks each such rejection with its number,
and lets the op through if it names the last one. An edit whose create succeeded before the restore and fails after it names none, and is still rejected. `retry()` and `resend()` keep the entry.

**Test.** `TestAnEditThatNamesTheLastRejectedCreateIsForTheOtherRecord` in `internal/shard/space/hidden_test.go`, "an edit that is sent again says that it had heard of a rejected create" in `js/client/test/restores.test.ts`,
and `TestAnEditSaysAfterARestoreThatItHadHeardOfARejectedCreate` in `client/restore_test.go`.

**Cost.** About 16 bytes in each op on such a record, and one more mark. A device remembers 1,000 dismissed rejections. In a version with a partition or a filter, the SDK looks through its rejections at each edit.

**Review.** The server's test fails if it ignores the entry. We tried a form that had missed a write, and a rejected edit with 301 creates. [The SDK left the entry out of both](edit-does-not-say-what-it-had-heard.md), which is fixed. We only read the Go client's part.
