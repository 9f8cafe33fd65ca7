# A typed figure took a sum below zero with no conflict, after a clearing that its author had not seen

**Found by** the short fault run, in 2 of 33 runs.

**How it showed.** A sum is 500, and Ana clears it. Bo, who is offline, adds 5 and then types 12 over the 505 that he sees. His increment gives 5, with a conflict over Ana's clearing. His figure then gives -488, with none.

**Cause.** The server doubted an overdraft only if its author had missed a write that still had a claim on the value. A clearing ends all earlier claims, and Bo's increment ends the clearing's own. So only his own claim was left.

**Fix.** That condition is gone for typed figures. A figure of zero or more can overdraw a sum only if its base is not the present figure, which is proof enough that its author saw something else. A program's increment keeps the condition, since its base may be any number.

The first answer had been to [loosen the judge](../changed-judges-of-sums-and-parts.md#a-missed-null-is-no-share-of-a-sum). That is undone. The failed runs left no record, so we have not replayed them. The story fits the one message with figures, in which the author had missed only a null, and his base was 30,102 too high.

**Test.** "so is a recount of what an unseen clearing has left" in [sums.yaml](../../spec/vectors/lenses/sums.yaml), which fails without the fix. `TestARecountAfterAnUnseenClearingMustBeTold` holds the judge to it.

**Cost.** None is known. Two recounts that stay above zero [still add up untold](racing-withdrawals-are-a-conflict.md), since their ops are those of two withdrawals.
