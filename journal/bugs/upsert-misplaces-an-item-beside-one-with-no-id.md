# An upsert misplaced a moved item beside one with no id

**Found by** an independent test of the later fixes.

**How it showed.** The row was reported as bad, and a second run put it right.

**Cause.** No positions were written if some item had no id.

**Fix.** The import gives a new item its id itself, and so can place every item.

**Test.** "an item takes its place beside one that has no id" in `lab/bugs/upserts-that-move-items.test.js`.

**Cost.** None.
