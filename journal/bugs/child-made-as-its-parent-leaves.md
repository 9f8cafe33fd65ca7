# A child that is made while its parent's departure is being saved stays on show

**How it showed.** In the promise check's main run, with seed 8601 on five nodes, a device showed its new photo of a job that had left the space, without the job. That lasted for some seconds, and through a relaunch. Nothing stored is wrong.

**Cause.** A departure marks the edits that are in the queue when it is saved. This edit was made while the job was still on show, and was queued just after that.

**Fix.** An edit notes which parents its space held when it was made, even if the device follows only one space. If one has gone, the child is hidden at once, and the edit is marked as it joins the queue.
The Go client makes and queues an edit under one lock, so it has no such moment.

**Test.** "a child that is made while its parent's departure is being saved goes with it" in `js/client/test/restores.test.ts`.

**Cost.** Each create of a child looks its parents up.

**Review.** The child was also hidden if a namesake took its parent's id at once, and a child of another job that was made with it stayed. But [a grandchild stays on show](grandchild-made-as-a-record-leaves.md).
The test fails if the child is not hidden at once.
