# After a restore, a pending edit is applied to another record that has its id

**How it showed.** In the promise check's run of restores, with seed 8623, once that had jobs that take the id of one that has moved. Edits of the SDK and of the Go client were applied to the wrong job, in two ways.
In one, the backup has both the move and the second job, and an edit to the first was still pending: it changes the second. In the other, the backup is from before the move, and an edit to the second, which is lost, changes the first. Nobody is told unless the edit replaces a value.

**Cause.** The server tells which record an edit is for by its `seen`. A restore sets that to 0 in every queued edit, and the edit then goes to whichever record has the id.

**Fix.** None yet, and nothing has been tried.

**Test.** `lab/bugs/restore-sends-an-edit-to-a-namesake.test.js`, which is expected to fail.

**Cost.** None.
