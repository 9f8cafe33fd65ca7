# A restore counted the first figure of an empty sum twice

**Found by** an independent test of recovery.

**How it showed.** A sum was null in the backup. Ana added 12, and Bo then added 2. After a restore Bo returned first, and the sum read 26.

**Cause.** Bo's edit was stored as the value 14, and Ana's added 12 to it.

**Fix.** It is that of [the increment that kept a rejected amount](increment-on-an-empty-sum-keeps-a-rejected-amount.md).

**Test.** The story "A sum is empty" in `spec/vectors/lenses/sums.yaml`.

**Cost.** A typed figure that returns before the one on which it rests has a doubt, as on a sum that was not empty. The total is right.
