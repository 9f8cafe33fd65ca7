# An amendment neither repaired nor listed a wrong formula's value that a revert had written

**Found by** an independent test of the operator's tools.

**How it showed.** After a revert and an amendment, 2 hours were still 12 minutes, and `migrate amend` succeeded.

**Cause.** The list had only fields that a revert wrote across a lens.

**Fix.** It also has a field with a formula that a revert wrote, unless the record's create gave it a value. Another run of the revert mends it.

**Test.** `TestAnAmendmentListsAFormulasValueThatARevertHasWritten` in `internal/ops/revert/amended_test.go`, which failed without the fix.

**Cost.** None.
