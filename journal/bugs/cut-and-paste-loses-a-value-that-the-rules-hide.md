# A cut and paste lost a value that the rules hid, with no conflict

**Who found it.** An independent test of the core and its promises, by a model. Release 0.4 has it too.

**How it showed.** A technician cut a part from one job's list and pasted it into another's. Its hidden price was gone, and nobody was told. Had her version lacked the price, there would have been a conflict.

**The cause.** The leader narrowed a cursor only for an op's writes to hidden fields, and a removal has none.

**The fix.** The removal of a list's entry has not seen the values that others have given to its hidden fields, or to those of the records below it. The delete of a whole record is left as it was, as it is for a version that lacks a field: no app pastes one.

**What it costs.** Each such removal is a conflict, pasted or not, and so tells its author that the entry had some hidden value.

**What was left.** It went by the token that sends the edit, since a removal has no base to say what was on show. If that might by then see the price, there was no conflict. To count every field that was ever hidden would have given the office a conflict for each removal. That has [since been mended](cut-and-paste-before-a-promotion-loses-a-price.md).

**The test** is `TestTheRemovalOfAnEntryHasNotSeenWhatTheRulesHideInIt`.

**Review.** A model compared these removals with those of a version that lacks the fields, and found [five times the conflicts](removal-conflicts-over-empty-hidden-fields.md). The remover's notice had no hidden value.
