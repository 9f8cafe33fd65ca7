# `migrate review` listed nothing when the wrong function was a formula

**How it showed.** A `from` divided by 10 instead of 100, and a technician corrected the value that she saw. After the amendment
there were "0 edits to review".

**Cause.** The review looked at a version's lenses only.

**Fix.** It looks at formulas too. Under a wrong filter or partition, creates are listed as well, and so are the edits of the
older versions whose records it hid.

**Test.** `TestAReviewListsTheEditsThatAFormulaMayHaveMisled` in `internal/edge/api/lifecycle_test.go`.

**Cost.** None.

**Review.** A wrong filter was amended, and `review` listed the record that had been created through it.
