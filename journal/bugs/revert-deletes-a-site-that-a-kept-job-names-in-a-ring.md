# A revert deleted one of two new records that named each other

**Found by** an independent test of the fixes to imports, exports and reverts.

**How it showed.** A colleague referred to the other, which stayed.

**Cause.** The first was judged while the second was supposed to go, and that answer was kept.

**Fix.** Such answers are dropped when the supposition fails.

**Test.** `TestNewRecordsThatNameEachOtherStayTogether`, which failed without the fix.

**Cost.** None.
