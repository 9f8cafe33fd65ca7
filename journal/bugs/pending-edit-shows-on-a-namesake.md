# A pending edit showed on another record that had taken the id

**How it showed.** Ana's edit to a job was pending when the job moved away and a new one took its id. Her tablet showed her title on the new job, or hid that job if she had deleted the first.
Offline, `keep("lost")` on a conflict over the first job did the same, and it failed if the new job was deleted. The server gave each edit to the right job.

**Cause.** A device laid a pending op over whichever record had its id.

**Fix.** When the log tells of a departure, both clients note the records in each pending edit to them. The SDK also notes it when it keeps a side of a conflict whose record it does not show.
Such an op is shown in its own space only on a record that has arrived there, which may be the same one come back.

**Test.** `TestAPendingEditToARecordThatHasLeftDoesNotShowOnItsNamesake` in `client/namesake_test.go`. In `js/client/test/moves.test.ts`, "a pending edit to a job that has left …" and "keeping a side does not show on a namesake …".

**Cost.** A queued edit may have one more member, `gone`.

**Review.** In the SDK the edit is right on a job that comes back, and stays off one that the device itself creates with the id. It [still shows on a namesake that moves in](pending-edit-shows-on-a-namesake-that-moved-in.md). The Go test fails without the fix.
