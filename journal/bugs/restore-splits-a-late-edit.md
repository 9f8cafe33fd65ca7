# After a restore, an edit is split although its records are in one space

**How it showed.** In the promise check's run of restores, with seed 9006. One edit changed an item of a job's list and gave the job a child. The job had left the space and come back. The space applied the change to the item at once, and forwarded the child to itself.
Two devices showed half of the edit. The log of seed 8806 has such a pair too. If the second half is rejected, the first stays, and the verdict is `partly_applied`.

**Cause.** The edit was made after the news of a restore, so its `seen` is 0, and each op names a position at which its record had the id. A record that only a pending edit has created gets no such position.
`routeOf` keeps an op on that record here, since its author has seen nothing. The other op follows the job's departure, since its position is from before that.

**Fix.** None yet. Both ops should go the same way, as they do with no restore.

**Test.** `lab/bugs/restore-splits-a-late-edit.test.js` is expected to fail.

**Cost.** None.
