# An upsert misplaces a moved item beside one with no id

**Found by** an independent test of the later fixes.

**How it showed.** The row is reported as bad, and a second run puts it right.

**Cause.** No positions are written if some item has no id.

**Fix.** **It is still open.** No fix has been tried.

**Test.** `lab/bugs/upserts-that-move-items.test.js` is expected to fail.

**Cost.** None.
