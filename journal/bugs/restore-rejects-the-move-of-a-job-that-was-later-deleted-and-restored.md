# A restore rejects the move of a job that was later deleted and restored

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A job was moved, deleted in its new space, and restored. The deleter returned first. The move was rejected for good, and the job ended live in its old space.

**Cause.** The delete followed the record back to its old space, and a deleted record cannot move. Nothing held the move for the restoring that was yet to return.

**Fix.** A move that had been applied, and now finds its record deleted, is held, and tried again as other edits return.

**Test.** "a move is made again if a later delete, which was undone, returns first" in `lab/bugs/order-of-return.test.js`.

**Cost.** If the record is never restored, the move is listed as held, and not as rejected.

**Review.** Another model played this with a third device that restored the job and changed it, and the job ended in its new space. If the delete was never undone, the move stays listed as held, as the manual says. A new undelete over HTTP does not release it, so the job then shows in its old space.
