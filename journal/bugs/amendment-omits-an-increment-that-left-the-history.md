# An amendment did not list an increment that had left the history

**Found by** an independent test of the operator's tools.

**How it showed.** Under a wrong lens Ana added 1 m to 100 cm, with no race, and that edit expired. After the amendment the sum was 1100 cm, and `migrate amend` succeeded.

**Cause.** A write whose base was the present value counted as plain when it expired. But the cell of an increment has the total, and the lens had given the rest of that.

**Fix.** An increment on top of a cell in another form leaves a mark when it expires, so its record is listed. One that expired under an earlier release left none.

**Test.** `TestAnIncrementWithoutItsHistoryIsListedIfItCrossedTheWrongLens` in `internal/ops/repair/unrepaired_test.go`, which failed without the fix.

**Cost.** One more short entry in such a record's ledger.
