# A child that is made while its parent's departure is being saved stays on show

**How it showed.** In the promise check's main run, with seed 8601 on five nodes, a device showed its new photo of a job that had left the space, without the job. That lasted for some seconds, and through a relaunch. Nothing stored is wrong.

**Cause.** By reading, a departure marks the edits that are in the queue when it is saved. This edit was made while the job was still on show, and was queued just after that.

**Fix.** None yet, and nothing has been tried.

**Test.** `lab/bugs/child-made-as-its-parent-leaves.test.js`, which is expected to fail.

**Cost.** None.
