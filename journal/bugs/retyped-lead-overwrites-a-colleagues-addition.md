# A lead that was cleared and typed again replaced an added item

**Found by** an independent test of [the fix for a gap](cleared-first-item-leaves-a-gap.md), which had caused it.

**How it showed.** An old app cleared the lead and then typed Di. An append of Cy arrived in between. The crew was [Di], with a conflict, where it had been [Di, Cy].

**Cause.** Cy had moved up into the place that the old app took for empty.

**Fix.** Whoever fills that place without having seen the item move up puts hers in front.

**Test.** "An old app clears the first item" in [wrap.yaml](../../spec/vectors/lenses/wrap.yaml).

**Cost.** If that write is held or returns after a restore, it still replaces the item, with a conflict.
