# A hidden value was overwritten with no conflict, once its hiding was lifted or if it had a formula

**Who found it.** An independent test of the core and its promises, by a model. Release 0.4 has it too.

**How it showed.** A technician whose tablet hid a price of 917 entered 50 offline. If the office lifted the hiding before her edit arrived, it replaced the 917 with no conflict. So it did for a hidden total that showed a formula's result in its place.

**The cause.** A cursor does not cover a field that was hidden. The leader guessed at that in two narrow ways: it asked only the present rules, and it knew only null and the default as what a hidden field shows.

**The fix.** Any slot that any rules have ever hidden counts. And the leader no longer lists what a hidden field may show. It asks whether the write's base is what the field held at the write's cursor, which is false for every stand-in.
It costs one look at the record's history for a write to such a slot whose base is not the present value.

**The tests** are `TestACursorDoesNotCoverAFieldThatEarlierRulesHid` and `TestACursorCoversAHiddenFieldOnlyIfTheBaseIsWhatThatHeld`.

**Review.** A second model read the change for needless conflicts among those who see the field, and played no new story. A form from an older copy, a second pending write and a field that follows a formula all go by the cursor, or meet no claim. One case is left: if an earlier pending write of hers to a field that was ever hidden is rejected, the next one's base is a value that the field never had. That is a conflict with the value that she had seen, and loses nothing.

**Review.** A model played the same offline edits on hidden and plain fields, by users who saw both. Numbers, sums, sets and lists agreed, but [a text lost conflicts](hiding-a-text-drops-its-conflicts.md). Once that was mended, 220 stories agreed, with forms, restores and formulas among them.
