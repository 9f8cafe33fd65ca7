# A write after a rejected one had a needless conflict, in a field that others could not see

**Who found it.** The author of [the fix to hidden values](hidden-value-is-overwritten-once-the-hiding-is-lifted.md) foresaw it, and an independent test of that fix, by a model, showed it. No release has it.

**How it showed.** A supervisor changed a price of 917 to 5,000 offline, and then to 500. A rule refused the first, and the second had a conflict with the 917, which she had seen.

**The cause.** Its base was not what the field held at its cursor, and so passed for the stand-in of a hidden value.

**The fix.** The leader follows the base back through her rejected writes, and judges the first of those.

**The option that lost** was to trust every cursor after a rejection. If the price had been hidden from her, her second write would have replaced it untold.

**The test** is `TestAWriteOverARejectedOneHasSeenWhatThatHad`.

**Review.** A model played a write after a refused one. A user who saw the number had no conflict, and one from whom it was hidden had a conflict that kept the hidden value, which 0.4 loses. In a merged list, the user who saw it still had a needless conflict, which 0.4 does not give. It also comes with no hiding, so it has [another cause](write-after-a-refused-one-conflicts-in-a-merged-list.md).
