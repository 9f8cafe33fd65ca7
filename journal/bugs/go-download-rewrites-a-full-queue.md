# A Go client whose backlog was larger than its free room could stop syncing for good

**How it showed.** By looking for [the SDK's mistake](download-rewrites-a-full-queue.md) in the Go client, and then in tests. A device had some megabytes of pending edits, and only its reserve was free.
If its next connection brought a download that held those edits, or news of a restore, `Sync` never returned.

**Cause.** A download marks each queued edit that it holds, and a restore changes them all. Each was one commit, which needed room for the whole queue a second time. The failure ended the connection before any verdict had been read.
And to take back a frame that had failed, the client wrote the whole queue again too, so that no later commit of that launch fitted.

**Fix.** If a step of a download cannot be saved, the connection lasts until the pushes in flight have their verdicts. The next download then only deletes those edits. Taking back a frame writes only the edits that differ from the storage.
After a restore, the edits are saved a few at a time if they do not fit at once.

**Test.** `TestEditsThatADownloadHoldsLeaveAStorageWithNoRoomToWriteThemAgain` in `client/storage_test.go`, which never ends without either of the first two changes, and `TestARestoreIsSavedAlthoughTheQueueDoesNotFitASecondTime` in `client/restore_test.go`.

**Cost.** None.

**Review.** With the same backlog, colleagues wrote 1 MB and 8 MB that did not fit. The first drained, and [the second did not](go-feed-takes-the-reserve.md), which is fixed. This was with the tests' model of a full storage, and not with a full disk.
