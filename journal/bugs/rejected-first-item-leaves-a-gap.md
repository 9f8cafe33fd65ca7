# An old app reads null after the first item of a wrapped array was rejected

**Found by** the random test of saves.

**How it showed.** [Al] was rejected, and [Al, Bo] was applied on top. The array reads [Bo], and the side with one value reads null.

**Cause.** By reasoning, the write is cut into the first item and the rest, and only the rest has changed.

**Fix.** **It is still open.** No fix has been tried.

**Test.** `lab/bugs/rejected-first-item-leaves-a-gap.test.js` is expected to fail.

**Cost.** None.
