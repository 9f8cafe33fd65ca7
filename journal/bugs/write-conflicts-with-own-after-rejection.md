# After a rejection, a write conflicted with the device's earlier one

**How it showed.** Ana wrote X, and then a value that was rejected. Her next write was reported as a conflict with X.

**Cause.** The index of the queue kept only each launch's last write to a field, and did not go back when that left.

**Fix.** It keeps them all, and uses the last that is still queued and not set aside.

**Test.** "a write follows the edit that shows again once a later one has been rejected" in `js/client/test/consistency.test.ts`.

**Cost.** None.

**Review.** If only each launch's last edit is kept, the test finds that the write follows nothing.
