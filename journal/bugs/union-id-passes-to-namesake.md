# In a union, the id of an erased or moved record passes to its namesake

**How it showed.** An email and a call both had the id `a`, and a union showed them as `a` and `a@calls`. An admin erased `a`, and the call then showed as `a`. The same request again, which the documents say is safe, erased the call for good. A repeated move likewise moved both. An update of `a` over HTTP, with the cursor and the base of a read from before the erasure, was applied to the call. A device's offline update did not reach the call, and neither did a late update over HTTP after a move.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/union-id-passes-to-namesake.test.js`, which is expected to fail.

**Cost.** None.
