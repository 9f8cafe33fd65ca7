# Photos never left a nearly full Go tablet

**Found by** an independent test of the Go client and the Kotlin library, by a model.

**How it showed.** After any erasure, a tablet with less free room than its file took returned from each `SyncOnce` at once, with no photo sent.

**Cause.** `Sync` failed because it could not compact the file, and `SyncOnce` waited for uploads only after a sync that had succeeded.

**Fix.** Once its edits have their verdicts, it waits for them whatever else has failed, unless its time is up or the user has changed, and then tries the erasure again. A compaction that fails now
gives up the cache of files and tries once more.

**Test.** `TestFilesLeaveADiskWithNoRoomForTheCopyThatAnErasureNeeds` in `client/full_linux_test.go`.

**Cost.** None.
