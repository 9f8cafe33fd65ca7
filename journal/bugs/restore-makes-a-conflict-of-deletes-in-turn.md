# A restore made conflicts of two deletes that had come in turn

**Found by** an independent test of restores.

**How it showed.** Ana deleted and restored a job, and Bo added a visit and deleted it. If Bo reconnected first there were two conflicts, one of Ana with herself. It showed in 6 of 200 random histories.

**Cause.** Her undone delete still counted as standing.

**Fix.** [It no longer hides work that the later deleter had seen](undone-delete-conflicts-after-a-restore.md).

**Test.** "a delete that was undone returns with no conflict" in `lab/bugs/order-of-return.test.js`.
