# One stray quote made an import leave out 500 good rows

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** Line 2 had the cell `"Big" pipe`, and a row far below ended in an inch mark. All the rows between them were left out, and counted as "1 bad".

**Cause.** [The reader had begun to look for the end of a bad cell](line-of-a-bad-rows-cell-becomes-a-record.md), and took the inch mark for it.

**Fix.** It no longer does if that line is a whole row, whose quote follows a digit or is one of a pair.

**Test.** `TestNoPartOfABadRowBecomesARecord` in `internal/ops/cli/import_test.go`.
