# A row that named two fields stopped the whole import

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** In a file of a form's questions, the row `q2,title,Name` was taken for a second header. No flag let the file in.

**Cause.** [The check for joined files](joined-files-with-another-column-order-swap-values.md) asked only that most cells name columns.

**Fix.** It is narrower now, and `--keep-totals` lets such a row in.

**Test.** `TestAFileAsPeopleSaveItGivesTheRightRecords` in `internal/ops/cli/import_test.go`.
