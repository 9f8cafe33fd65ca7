# An export left out a space's site after a job had moved there

**Found by** an independent test of the fixes to imports, exports and reverts.

**How it showed.** Both spaces had a site of that name.

**Cause.** This came with [the fix for records that move](export-leaves-out-a-record-that-moves.md). It took the copy of an entity for a record that had moved.

**Fix.** Entities are left out of the ledger of moves.

**Test.** `TestAnExportHasEachSpacesOwnEntityAfterAMove`, which failed without the fix.

**Cost.** None.
