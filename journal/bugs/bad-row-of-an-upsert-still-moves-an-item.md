# A row that a rule refused still took another job's visit

**Found by** an independent test of the fixes to imports, exports and reverts.

**How it showed.** The row was reported as bad, and the visit had moved.

**Cause.** This came with [the fix for items that change rows](upsert-destroys-an-item-that-changes-rows.md). The move was an edit of its own.

**Fix.** It is part of the row's edit.

**Test.** `TestARowThatIsRefusedTakesNoItem`, which failed without the fix.

**Cost.** None.
