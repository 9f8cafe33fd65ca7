# A late edit from before sign-in counted twice on a restored tablet

**Found by** an independent test of recent fixes.

**How it showed.** A tablet with no user counted 5 on a job, and was backed up. The job moved, and Bo sent the edit. The backup was put back, Ana signed in, and the sum read 10.

**Cause.** A late edit's receipt is on its seat, and [the search under a device's other users](restored-tablet-applies-an-edit-twice.md) read only those of the edit's own space.

**Fix.** The seat's receipts are searched too, unless the subject has already used that writer. The carrier tells the seat's leader whether it has, and does not store an inherited verdict as the subject's own, which would end the search for the next edits. Both flags are later fields. By reasoning, the edit still counts twice if a node of release 0.2 carries or decides it the second time.

**Test.** [inherited_test.go](../../internal/shard/routing/inherited_test.go).

**Cost.** A new writer's first late edit to a record reads two rows for each subject with a receipt on its seat. That was not measured. It also widened [a hole that has since been closed](forged-receipt-skips-anothers-edit.md).
