# An encrypted commit that failed could leave a rejection unhandled

**How it showed.** On a busy machine, the SDK's tests failed although each had passed: a commit with a value that JSON cannot hold had caused an unhandled rejection. Node ends a process for that.

**Cause.** The encrypted storage seals rows one after another, pauses for the screen now and then, and awaits them all at the end. Nothing handled a row that failed before a pause.

**Fix.** Each row's promise is marked as handled at once. The commit still fails with its error.

**Test.** "an encrypted commit that fails just before a pause leaves no rejection unhandled" in `js/client/test/storage/adapters.test.ts`.

**Cost.** None.

**Review.** Its test fails with the fix undone. Loads, commits and discards all seal or unseal their rows through the one function that was changed. No new case was run.
