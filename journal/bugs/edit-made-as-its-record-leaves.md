# An edit that is made while its record's departure is being saved shows on a namesake

**How it showed.** In the promise check's run of restores, with seeds 8641 and 8644 and no restore, a device showed its pending change to a job on a second job that had taken the id. Each edit was made just as its device was catching up
with the move. That lasted until the verdict. The server gave each to the right job.
With seed 8655 the cluster was restored while such an edit was pending, and it was then applied to the second job. The test does the same if a backup, a restore and a sync are added at its end.

**Cause.** By reading, it is that of [the child that stayed on show](child-made-as-its-parent-leaves.md): a departure notes its records only in the edits that are already in the queue.

**Fix.** None yet, and nothing has been tried.

**Test.** `lab/bugs/edit-made-as-its-record-leaves.test.js`, which is expected to fail.

**Cost.** None.
