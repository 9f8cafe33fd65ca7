# A row that a device created anew had its deleted quantity

**Found by** an independent test of the fixes to saves.

**How it showed.** A device deleted a row of an extracted array, synced, and created it again with no quantity. It had the former 500, and not the default of 1.

**Cause.** The SDK had [the same mistake as the HTTP API](recreated-row-gets-its-deleted-values.md), which an earlier fix had made.

**Fix.** The same rule was corrected in both.

**Test.** "a row that is created anew with fewer values has none of its old ones" in `lab/bugs/hidden-values.test.js`.
