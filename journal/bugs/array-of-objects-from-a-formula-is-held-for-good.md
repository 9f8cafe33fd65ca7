# A change to an array of objects from a formula is held for good

**Found by** an independent test of the fix to the order of return after a restore, by a model.

**How it showed.** After any restore, even one that lost nothing, a pending or returning first change to an array of objects with a `from` was held, and nothing released it. Release 0.4 applied it.

**Cause.** The hold compared the bytes of the formula's value with the write's base. Only the base has hidden ids.

**Fix.** They are compared without those.

**Test.** "a change to an array of objects that followed a formula is not held for good" in `lab/bugs/order-of-return.test.js`.

**Cost.** None.
