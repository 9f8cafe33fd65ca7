# On a nearly full disk, the Go client tried to copy its whole file at every commit

**Found by** an independent test of devices.

**How it showed.** After a `Leave` whose compaction found no room, each of ten edits tried it again.

**Cause.** Every commit tried to pay that debt.

**Fix.** Commits try at most once a minute, as in the SDK. `Sync` still tries each time, and reports a failure.

**Test.** `TestAStorageWithNoRoomForItsCopyIsNotCopiedAtEveryCommit` in [follow_test.go](../../client/follow_test.go). [full_linux_test.go](../../client/full_linux_test.go) plays the SDK's stories of a full disk on a real file system.

**Cost.** Erased values can stay a minute longer after room has returned, unless the app calls `Sync`.
