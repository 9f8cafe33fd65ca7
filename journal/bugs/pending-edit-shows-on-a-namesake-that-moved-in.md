# A pending edit shows on another record with its id that has moved in

**How it showed.** In the review of [an earlier fix](pending-edit-shows-on-a-namesake.md). Ana's edit to a job was pending when the job moved away, and another with its id moved in. Her tablet showed the edit on that one until the verdict. The server gave it to the right job.

**Cause.** A device is not told whether a record that arrives is the one that left, and on that one the edit must show.

**Fix.** None yet, and we wrote none. An arrival would have to bring the record's identity to devices. We saw this in the SDK, and the Go client has the same rule.

**Test.** "a pending edit does not show on a namesake that has moved in" in `js/client/test/moves.test.ts`, which is expected to fail.

**Cost.** None.
