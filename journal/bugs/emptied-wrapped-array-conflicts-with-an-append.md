# To append to a wrapped array was a conflict if somebody had emptied it

**Found by** an independent test of [the fix for a gap](cleared-first-item-leaves-a-gap.md), which had caused it.

**How it showed.** One user removed the only item, and another appended offline. The value was right, and both had a conflict.

**Cause.** The append replaced the array with the merged one, which counted as overwriting whoever had written the whole.

**Fix.** A write that only closes the gap takes nothing from whoever made that.

**Test.** "An old app clears the first item" in [wrap.yaml](../../spec/vectors/lenses/wrap.yaml).

**Cost.** None.
