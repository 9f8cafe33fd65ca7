# An increment of an empty sum kept a rejected amount

**Found by** an independent test of recovery.

**How it showed.** A job was created with a null sum. Ana's increment of 500 was refused, and her increment of 2 was applied. The sum read 502, and 1002 after her retry.

**Cause.** Any write to a sum that somebody had set to null was stored as one value, even an increment, and even if its author had seen the null.

**Fix.** An increment always adds its difference. An assigned figure replaces the null only if its author had not seen that. Both clients show a pending increment in the same way.

**Test.** The story "A sum is empty" in `spec/vectors/lenses/sums.yaml`.

**Cost.** An increment that races with a clearing now gives its amount alone, and the clearer is told as before. A typed correction of a rejected figure is now a conflict on an empty sum, as it was on any other.
