# A restore puts stale words into a text that started from a formula

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A report followed the fault. Bo corrected that to "gas leak", and Ana made the report "gas leak repaired". She returned first, and it read "no leak found repaired". Sets, arrays and maps went wrong alike.

**Cause.** The formula is evaluated for a write from before a restore, and here gave the backup's value. Only an increment was held until it gave the author's base.

**Fix.** Every write that is merged with the formula's value is held so, unless an amendment or a rejected edit of the record may explain the difference for good.

**What else was weighed.** The base of a write that had been applied could stand for the formula, with no hold. But a base may have a rejected edit in it, which would then be stored in silence, and a pending write would still need the hold.

**A wrong step.** The first fix spared any write that followed a rejection. A held edit counts as one, so each write was let through when it was first tried again, and 14 of 652 random stories stayed wrong. Only a rejection that is no hold counts now.

**Test.** "a text keeps its start if an earlier change to its formula's input returns last" in `lab/bugs/order-of-return.test.js`.

**Cost.** If the edit that gave the formula its value never returns, as one over HTTP does not, the write stays held until it is retried or applied. Its user is told.

**Review.** Another model played 32 stories on this code and on release 0.4, with and without a restore, and with retries and an admin's applying. Nothing was held without a restore. The hold never ended for [an array of objects](array-of-objects-from-a-formula-is-held-for-good.md) or [merged changes to the input](start-is-never-found-if-its-inputs-changes-have-merged.md), and [a retry stored stale words](retry-after-a-restore-merges-a-text-into-stale-words.md). Those are mended. It still never ends if the formula had read a child that has left its parent. To end that, the resolver would have to know where each epoch ended, and hold only a write whose author had read beyond.

The hold also took in a figure that was typed into a sum, so a device showed the old total until its colleague had returned. That failed the SDK's test "a sum that starts from a formula counts each lost edit once, in whatever order they return". Such a figure is applied at once again, as in release 0.4. The price is that 49 of 400 random stories of such a sum end with another total, all of them told. A hold only where the formula's input may yet change would end those.

Scripts show the two cases that are open: [the hold that never ends](../../lab/open/operators/restore-holds-a-change-whose-formula-read-a-child-that-has-left.mjs), and [the typed sum](../../lab/open/operators/restore-starts-a-typed-sum-from-a-stale-figure.mjs).
