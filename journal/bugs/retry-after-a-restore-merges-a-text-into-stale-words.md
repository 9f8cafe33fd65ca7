# A retry after a restore merges a text into stale words

**Found by** an independent test of the fix to the order of return after a restore, by a model.

**How it showed.** An office corrected a fault to "gas leak" over HTTP, and Ana made the report that followed it "gas leak repaired". A restore lost the office's edit, so hers was held. Her retry, or an admin's applying it, stored "no leak found repaired" in silence, even if the office had repeated its edit. Release 0.4 stored that with no hold.

**Cause.** The formula was evaluated only on the ops that she had seen, and a repeat is none of those. A retry waived the hold, and nothing was reported across a restore.

**Fix.** If the present records give the base, they count. Otherwise a retried write that does not end as it was written has a conflict, which offers what its author wrote.

**What else was weighed.** The base could stand for the formula on a retry. But it may hold a rejected edit, or one that the restore was meant to undo.

**Test.** "a text keeps its start if an office has repeated the lost edit that gave it" and "a retry of a text whose start is lost for good offers what its user wrote" in `lab/bugs/order-of-return.test.js`.

**Cost.** Such a retry has a conflict even if the merge is what its user wanted.
