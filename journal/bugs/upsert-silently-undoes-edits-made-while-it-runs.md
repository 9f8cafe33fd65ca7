# An upsert undid what a colleague wrote while it ran

**Found by** an independent test of the fixes to imports, exports and reverts.

**How it showed.** Her new title and visit were gone, with no conflict.

**Cause.** This came with [the fix for items that change rows](upsert-destroys-an-item-that-changes-rows.md). A row that had been put off was compared with a second reading, and so claimed to have seen her work.

**Fix.** It keeps its first reading and cursor.

**Test.** `TestAnUpsertThatDropsAnItemKeepsWhatIsWrittenWhileItRuns`, which failed without the fix.

**Cost.** None.
