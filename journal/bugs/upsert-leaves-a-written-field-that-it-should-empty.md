# An empty cell left a field that had been written under an older name

**Found by** an independent test of the fixes to imports, exports and reverts.

**How it showed.** The upsert succeeded and changed nothing.

**Cause.** [The fix for computed fields](upsert-of-the-same-file-blanks-computed-fields.md) looked for today's name in the history.

**Fix.** It goes by slots.

**Test.** `TestAnEmptyCellLeavesAFieldToItsFormula`, which failed without the fix.

**Cost.** None.
