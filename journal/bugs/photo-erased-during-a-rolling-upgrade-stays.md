# A photo that is erased during a rolling upgrade can stay

**Found by** an independent test of the fixes to the cluster.

**How it showed.** In 3 of 7 runs, with one node still on release 0.2, the photo of a job that had moved and come back was served long after its erasure.

**Cause.** Probably a leader of 0.2 still has [its own bug](erased-photo-stays-after-a-job-came-back.md). Who led was not checked.

**Fix.** No later release can change what such a leader does, but it can finish the work. Once no node runs 0.2, each leader looks for files that a space had both lent and borrowed before an erasure, and that no value and no note names any longer. Only an erasure leaves a file so, since expiry notes the files of what it drops. That also removes the photos which 0.2 left before the upgrade. To refuse erasures during the upgrade would not have helped, since a node of 0.2 takes them all the same.

By reasoning, a file is still missed if a leader of this release had spared it in an earlier erasure, or if the lead passes to a node of 0.2 while a space that has only lent it waits to ask the others. It goes once it is unused. And release 0.2 left no note when it trimmed a history for its size, so such a lent file, which nothing names any longer, can go sooner than it would have.

**Test.** [circles_test.go](../../internal/edge/files/circles_test.go), which drops the orders as release 0.2 does.

**Cost.** The photo stays until the last node is upgraded. After each start, a leader reads the rows of files once in each space that has had an erasure.
