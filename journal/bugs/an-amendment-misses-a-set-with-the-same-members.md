# A removal takes the wrong member if a wrong lens showed a set's own members

**Who found it.** An independent test of the later fixes to merging, by a model. Release 0.4 has it too.

**How it showed.** A wrong lens negated a set that had 5 and -5. Ana removed the member that was really 5. After the amendment -5 was gone instead, with no conflict. That breaks P10.

**The cause.** Her base has only members that the set really has. So `isFamiliar` in `model/resolve/corrected.go` took it for a right base, and the write was not [corrected](../correcting-a-misled-write.md).

**The fix.** A familiar base is now looked for in the field's past like any other, if it is not the present value, and a former lens shows a member that it removes as another value. The write is then corrected, or is a conflict if the members cannot be paired, as here.
A lens that only filters or sorts is treated as before. So is an op whose cursor has reached an edit from after the amendment, or every racing removal on such a field would read its history for ever.

**The test** is `TestARemovalOfAMemberThatOnlyLooksFamiliarIsPlacedOrTold`.

**The cost.** A racing removal from an amended array looks up the log's entry at its cursor, once for each cursor of a push.
A text whose lens only reorders or drops words is still not noticed. [A later fix](a-wrong-lens-shows-other-members-as-the-same-array.md) covers a wrong lens that showed exactly what the right one does.

**Review.** A model that had not written the fix read it and ran its test, and found nothing. It played no new story.
