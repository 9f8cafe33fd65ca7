# A writer who was cut off from a record could give it a child

**Who found it.** An independent test of the core and its promises, by a model. Release 0.4 has it too.

**How it showed.** Two jobs left a contractor's space, one with `cutOff`. He added a part to the other, gave it the first as its parent, and went on editing it.

**The cause.** The carrier asked only about the records that must be in one space for the edit, and a parent by reference need not be. And it asked about a child's ancestors only if they had made more moves than the child.

**The fix.** The edit's space also lists each parent that the edit writes and that has left. It goes by the id, since a device can claim any home. The edit is `forbidden` if such a parent is in the child's space and is cut off. An ancestor counts if it has come by any other moves than the child, so he is also cut off from a child that the office gives to the job.

**What it costs.** One more search for such an edit, and for an edit to a child that was added late. The list is a tagged field, which a node of 0.4 skips.

**The tests** are `TestACutCoversAChildThatIsGivenToItsRecord` and `TestALateEditGivesNoChildToARecordThatItIsCutOffFrom`.

**Review.** A model found that late children follow their parents' cut-offs in random moves, and that [an expired move refused honest work](expired-move-of-a-new-parent-cuts-off-a-child.md).
