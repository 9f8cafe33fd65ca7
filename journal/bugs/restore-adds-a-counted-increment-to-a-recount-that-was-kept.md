# A restore adds a counted increment to a recount that was kept

**Found by** an independent test of the fixes to kept figures, by a model, among random stories on a real node. Release 0.4 has it too.

**How it shows.** Cy adds 8 to a stock. Ana sees that, and recounts it as 33. Bo clears it, or recounts it too, and then keeps her 33. After a restore Cy returns last, and the stock is 41, with no conflict.

**Cause.** An addition gives way to a later recount, but the clearing has ended that recount's claim. The keep is only one more share in the sum, and a replay that has a keep is never exact. [An earlier fix](restore-adds-an-earlier-increment-to-a-figure-that-was-kept.md) covers only the lost side of an op's conflict with itself.

**Why it is open.** No fix was tried. To let an addition give way to every recount that had seen it would be wrong if somebody has since kept the total against that recount. A keep would have to note the recount on which its lost side rests, as `noteKeptFigure` notes a typist.

**Test.** `lab/open/core/restore-adds-a-counted-increment-to-a-recount-that-was-kept.mjs`.
