# A removal takes the wrong member if a wrong lens showed the very same array

**Who found it.** The model that fixed [a like bug](an-amendment-misses-a-set-with-the-same-members.md) listed it as left over. Another showed it on a real node. Release 0.4 has it too.

**How it showed.** A wrong lens negated and reversed `[-5, 5]`, and so showed it as it was. Ana removed the -5 on show, which was really the 5. After the amendment the -5 had gone, with no conflict.

**The cause.** A write whose base is the present value was taken for one that no lens had misled. It did not even reach the resolver.

**The fix.** If a former lens shows the whole base as the present one does, but a removed member alone as another, the members count as unpaired. The write stands, and its conflict offers the former array. So that it is noticed, a removal from an amended array of plain values takes the full steps until its device has read an edit from after the amendment.
Our first try failed the law that the same lenses replay to the same conflicts, since a replay cannot ask what a cursor had reached. The finding is now in the op's note.
To correct the write instead would be a guess, since a cursor in a quiet space does not show which lens its device had.

**The tests** are `TestARemovalIsToldIfAWrongLensShowedOtherMembersAsTheSameArray` in `model/resolve`, and "a removal is told if a wrong lens showed other members as the same array" in `lab/bugs/amendments.test.js`.

**The cost.** Those removals read their records, which was not timed. One that is made from such an array just after the amendment, in a quiet space, has a needless conflict.
