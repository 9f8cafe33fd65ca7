# Between the news of a restore and the download, a device showed an edit twice

**How it showed.** In the promise check's run of restores, with seed 8300. For twenty seconds a device showed a sum of 29 for 23, and one of its own words twice. Nothing wrong was stored.

**Cause.** An edit can still be in the queue when the device's records hold it, if its verdict has not come or its record has moved. A restore makes it pending again, and it was laid over the old records a second time.

**Fix.** The SDK and the Go client note that the old records hold such an edit, and show it again only once a download has replaced them.

**Test.** "an edit that the old records hold is not shown twice after a restore" in `js/client/test/restores.test.ts`, and `TestAnEditThatTheOldRecordsHoldIsNotShownTwiceAfterARestore` in `client/restore_test.go`.

**Cost.** A queued edit has one more flag in both stores. If it was on its way to a record that had moved, that record lacks it until the download.

**Review.** A second reader saw the tests of both clients fail without the fix, followed the flag through a second restore by reading, and repeated the run of restores. That found [a lost edit that was still shown twice](resent-edit-is-shown-twice.md).
