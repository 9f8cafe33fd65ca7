# One of two equal items goes with the other, and the conflict is hidden

**How it showed.** The reference demanded a conflict that the product hid, in `ItemsHistory` of 20 edits with the seeds 514 and 11203. The reference is right, and the story needs nothing hostile. A lens converts a field of a list's items.
Ana and Bo, on either side of that lens, each add an item with the same id, and Bo removes his before he has seen hers. Hers goes too, and nobody is told. If no lens converts the items, [that is a conflict](twin-item-of-another-version-goes.md).

**Cause.** The conflict is stored, as "Twins" in section 8.2 demands. Its lost side has Ana's stamp and Bo's slot. But a write to a converted array that its version may not write counts as a restatement, and an overwrite that a restatement has lost is hidden.
`isWithRestatement`, in Go and in the SDK, spares the loser of a share only if the slot is not `keyed`, and twins have shares in one that is.

**Fix.** A conflict that has the form of a share's is no longer hidden for its loser. That is one with no context, both sides in one slot, and no base in its winner. Nothing that is stored has changed.

**Test.** "apps on either side of a lens that converts items add one with the same id, and one takes it back" in `spec/vectors/lenses/items.yaml`, for Go, the SDK and the reference.

**Cost.** A plain write over a real restatement can have that form too, and its loser is then told twice.

**Review.** We compared the shown conflicts in Go, before and after, on 1,500 random histories of twins across a converting lens, and on 3,000 of moves across one. Of the first, 75 had shown no conflict and now show one. No history shows fewer.
In some that had a conflict already, a loser is now told twice, as the cost says. The SDK's condition was read but not run.
