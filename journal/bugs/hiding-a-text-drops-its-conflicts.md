# Hiding a text from some users dropped the conflicts of those who saw it

**Who found it.** An independent test of the fix to hidden values, by a model. No release has it.

**How it showed.** Three supervisors made the same offline edits to two merged texts, one of which the rules hid from technicians. In 7 stories of 10 the hidden text had fewer conflicts. Two people replaced one word, both words stood, and nobody was told.

**The cause.** [The fix](hidden-value-is-overwritten-once-the-hiding-is-lifted.md) took any base that was not the stored value at its cursor for the stand-in of a hidden one, and judged the write with no cursor. But so is the base of a second offline save, and of the first over a formula's result. Without a cursor, a merge takes all of the others' words as seen.

**The fix.** A write that merges loses its cursor only if its base can be a stand-in: null, the default, or a formula's result where a value had been written and the device has not written since. A write that replaces is left as it was, since there the doubt can only add a conflict.

**The option that lost** was to exempt only a device's second save. A base from a history that a restore has lost, or from a rejected edit, would still have passed for a stand-in.

**What is left.** A merged field whose default was amended while it was hidden is judged by its cursor, as in release 0.4.

**The test** is `TestToHideATextEndsNoConflictOfASecondOfflineSave`.

**Review.** A model had a user save twice over stand-ins in eight kinds of field, with the first save refused by a rule or not, and be promoted before she synced. No hidden value was lost without a conflict. In a text that had followed a formula, both sides' words stayed, with no conflict where 0.4 lists one.
