# An expired move of a record's new parent got a late edit refused

**Who found it.** An independent test of the fix to cut-offs, by a model. No release has it.

**How it showed.** Ana changed a part offline, and its job moved to the office. The office gave the part to a job that had left her space more than a retention before. Her edit was `forbidden`, although nobody had asked for a cut-off. Had that job never been in her space, it would have been applied.

**The cause.** [The fix](cut-off-writer-gives-the-record-a-child.md) made a child share the cut-offs of any ancestor that came by other moves, and an expired pointer looks like one that was cut.

**The fix.** The edit's space says whether its pointer has expired, by the row that the expiry deletes. Such an ancestor counts as one that was never there. A child that was added late needs no ancestor for this, since it joins its parent's departure and expires with it.

**What it costs.** One read for a pointer that is cut. A leader of 0.4 does not give the flag, and the edit is then refused and kept.

**The tests** are `TestAnExpiredMoveOfItsNewParentCutsNobodyOffFromAChild`, and for the late child `TestALateChildIsCutOffWhenItsParentsMoveGrowsOld`.

**Review.** A model played cut-offs with a retention of 16 s. A late child stayed cut off, and so did one whose new parent moved on with a cut-off. But the fix also forgets a cut-off that somebody asked for: once that parent's move has expired, a writer who was refused can edit the child again, until its own move expires. Release 0.4 never refused her, so the fix stayed. That has [since been mended](cut-off-ends-when-its-move-expires.md).
