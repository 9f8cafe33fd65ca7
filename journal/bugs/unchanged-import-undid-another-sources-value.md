# An unchanged file undid the value that another source had imported

**Found by** a review of the admitted issues of release 0.4, by a model.

**How it showed.** Purchasing imported a price of 12. The ERP's unchanged file put 10 back, with no conflict.

**Cause.** All imports had one base, and counted as one author.

**Fix.** Each subject has its own base, and to replace another subject's value is a conflict. See [what a row said](../what-a-row-said.md).

**Test.** `TestEachSubjectHasItsOwnBase` and `TestAnUnchangedRowLeavesTheItemOfAnotherSubject` in internal/ops/cli. `TestEachSubjectsBaseOutlastsTheHistoryButNoErasure` in model/resolve.

**Cost.** A source that changes its subject writes each record once, and gets a conflict for its first change to each field.
