# The Go client's `Sync` succeeded although it had failed to retry a forbidden edit

**Found by** a review of the code.

**How it showed.** In a test, the storage refused a commit just as a token with access connected. The edit stayed rejected after the storage worked again, and `Sync` returned nil.

**Cause.** The failure was dropped until the next connection.

**Fix.** It is remembered. `Sync` tries again, and fails if that does.

**Test.** `TestSyncReportsARetryThatCouldNotBeSavedAndMakesItLater` in [access_test.go](../../client/access_test.go).

**Cost.** None.
