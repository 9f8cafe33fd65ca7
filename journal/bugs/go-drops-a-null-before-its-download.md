# A Go device dropped a null that it wrote before its first download

**How it showed.** In a review of [the Go client's unchanged values](go-writes-unchanged-values.md). A new device created a record whose id the space had already, and then cleared its notes along with another change. The notes stayed, and no conflict was listed.

**Cause.** The device took the null for a value that it showed already. It made an exception for a space that it does not follow, but not for one that it follows and has yet to download.

**Fix.** The exception covers both.

**Test.** `TestAValueThatIsOnlySentBackIsNotWritten` in `client/forms_test.go`.

**Cost.** Until its first download, a device that saves a whole record writes all of it, and so may conflict with a colleague who has created the same id. The SDK writes only what has changed.
