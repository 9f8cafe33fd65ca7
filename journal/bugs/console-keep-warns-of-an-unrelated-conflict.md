# The console said that a kept value had been overwritten, when it had not

**Found by** a reading of an earlier fix.

**How it showed.** While the operator kept a depth, two others clashed over the record's width. The console said "Somebody has written it since".

**Cause.** [An earlier fix](console-says-kept-for-a-value-that-was-not.md) took any new conflict of the record for the keep's own.

**Fix.** It looks for a conflict that the keep itself has lost.

**Test.** `js/console/test/settling.test.ts`, which failed without the fix.

**Cost.** None.
