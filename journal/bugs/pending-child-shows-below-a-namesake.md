# A pending child shows below another record that has taken its parent's id

**How it showed.** In the promise check's run of restores, with seeds 8623 to 8625, in the SDK and the Go client. It needs no restore. An edit gives a job a child, the job moves away, and a second takes its id.
Until the log brings the edit, the device shows the child as the second job's. The server gives it to the first.

**Cause.** By reading, [the fix for a pending edit to the record itself](pending-edit-shows-on-a-namesake.md) does not cover a create of a child, which is hidden only while no record has its parent's id.

**Fix.** None yet, and nothing has been tried.

**Test.** `lab/bugs/pending-child-shows-below-a-namesake.test.js`, which is expected to fail.

**Cost.** None.
