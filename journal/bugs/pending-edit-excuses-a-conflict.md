# The history checker let a pending edit excuse a missing conflict

**How it showed.** We found it by reading the reference. A test then showed that it no longer demanded a conflict for a lost city, once a device had held a pending edit of that city which never reached the log.

**Cause.** The checker applies a device's pending edits to a layer over the space. The layer shared its cells with the space, so a pending edit marked the real cells as knowingly replaced.

**Fix.** A layer copies the cells of the records that it changes.

**Test.** `TestAValueThatHasBeenReplacedIsNotLostAgain` in `lab/history/reference/conflicts_test.go`.

**Cost.** None. Only the checker has changed.

**Review.** A second reader let the layer share its cells again, and the test failed. The copy is shallow, which is enough for the marks that an edit sets. No other way to excuse a conflict was tried.
