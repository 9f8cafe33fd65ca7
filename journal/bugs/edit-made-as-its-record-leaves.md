# An edit that is made while its record's departure is being saved shows on a namesake

**How it showed.** In the promise check's run of restores, with seeds 8641 and 8644 and no restore, a device showed its pending change to a job on a second job that had taken the id. Each edit was made just as its device was catching up
with the move. That lasted until the verdict. The server gave each to the right job.
With seed 8655 the cluster was restored while such an edit was pending, and it was then applied to the second job. So it was in the first test of this, with a backup, a restore and a sync added at its end.

**Cause.** It is that of [the child that stayed on show](child-made-as-its-parent-leaves.md): a departure notes its records only in the edits that are already in the queue.

**Fix.** An edit notes the identities of its records, and of their parents, when it is made. If one has gone or changed by the time that the edit is queued, the edit says so, as an earlier one would. The view does the same while the edit is being saved.

**Test.** "an edit that is made while its record's departure is being saved stays off a namesake" in `js/client/test/restores.test.ts`, which replaces the expected failure. That one, with the restore added, gave the change to the first job on a real node.

**Cost.** An edit decodes each of its records at least twice more.

**Review.** It holds for a record that the device had itself created and has stored, and if the create and the departure are saved one after the other. It [does not if they are saved together, or if the space was empty](edit-to-a-new-record-shows-on-a-namesake.md).
