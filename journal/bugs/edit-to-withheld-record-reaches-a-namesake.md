# An edit to a withheld record changed another that had left

**How it showed.** Ana's tablet was withholding job `x`. Job `y` moved away, and a new one took its id. She changed `x` and the new `y` in one edit, and the change went to the job that had left.
An edit that created `y` overwrote that job too. In the SDK the same happened while `steady()` held `x` on the screen.

**Cause.** Such an edit says that it has seen the log only up to the arrival of `x`, or to when `x` was first held. Unlike [one that missed a covered write](covered-edit-reaches-a-namesake.md), it did not carry the device's cursor.

**Fix.** Both clients add the cursor whenever `seen` is less. A record that is held steady and has left is the exception, since the one on the screen is then the old one. If the same edit also writes
to a record that has come since, no position is right for both, and the SDK refuses the edit before it saves anything.

**Test.** `TestAnEditToAWithheldRecordSparesOneThatHasLeft` in `client/namesake_test.go`. In `js/client/test/moves.test.ts`, "an edit to a job that is … reaches the namesake of another on the screen" and "a job that is held steady gets its edits after it has left …".

**Cost.** Some six bytes in each op of such an edit, and that one refusal.

**Review.** Incomplete. Under `steady()`, an edit to a job that the device had just created [still reached the record that had left](edit-to-new-steady-record-reaches-a-namesake.md). The Go test fails if the cursor is left out.
