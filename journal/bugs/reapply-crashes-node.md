# Applying a planted edit again stopped nodes

**How it showed.** An edit named an erased record and a table that does not exist. When an admin applied it again, the node that read it panicked.

**Cause.** It was kept as `record_erased`, and the read trusted any kept edit whose code was not `invalid` or `too_large`.

**Fix.** The read validates the edit, whatever its code.

**Test.** `TestAnInvalidEditThatNamesAnErasedRecordIsNotAppliedAgain` in `internal/edge/api/spaces_test.go`.

**Cost.** None.

**Review.** The test fails if the edit is not validated. Both original cases pass. No variant was tried.
