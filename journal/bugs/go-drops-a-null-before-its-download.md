# A Go device dropped a null that it wrote before its first download

**How it showed.** In a review of [the Go client's unchanged values](go-writes-unchanged-values.md). A new device created a record whose id the space had already, and then cleared its notes along with another change. The notes stayed, and no conflict was listed.

**Cause.** The device took the null for a value that it showed already. It made an exception for a space that it does not follow, but not for one that it follows and has yet to download.

**Fix.** The exception covers both.

**Test.** `TestAValueThatIsOnlySentBackIsNotWritten` in `client/forms_test.go`.

**Cost.** Until its first download, a device that saves a whole record writes all of it, and so may conflict with a colleague who has created the same id. The SDK writes only what has changed.

**Review.** The test fails with the fix undone. Before its first download, an old and a new app each cleared values in an update, in a second create and after a relaunch, and cleared alone a text that the new app cannot read. In all eight cases the null was written, and the colleague's value was in a conflict.
