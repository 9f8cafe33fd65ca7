# A stale HTTP save of 10,000 items stops its space for 47 s

**Found by** an independent test of the later fixes.

**How it showed.** Two programs each change every item, with a base. Release 0.2 does the same.

**Cause.** By the code, `builder.recall` and `resolution.recognise` are quadratic.

**Fix.** **It is still open.** No fix has been tried.

**Test.** `lab/bugs/stale-save-of-a-long-array.test.js` is expected to fail.

**Cost.** None.
