# An amendment removed one figure in place of another

**Found** by an independent test of the fix to misled writes, by a model.

**Symptom.** A lens had the wrong divisor and did not sort. Ana removed the 30 of [30, 10, 20], and the amendment left [2, 3]. Nobody was told. So it was with a wrong sign, and with a filter that was the wrong way round in a lens that also converted. Release 0.4 dropped such a removal, and lost no figure.

**Cause.** The [correction](../correcting-a-misled-write.md) paired figures by their spelling or their places. Neither says which is which if the lenses differ in two ways.

**Fix.** The lenses check the pairs. Each right item goes alone to a form beyond the amended lens, and comes back through the former function. If it comes out as an item that its own partner does not explain, or is left out although its partner differs from it, the write is not corrected and has a conflict. Arrays inside maps and items are checked too. To pair by these results would spare the conflict. It was not built, since a device's next write has a base in which typed and translated figures are mixed, and only their places tell them apart.

**Test.** `TestAnAmendmentRemovesNoFigureInPlaceOfAnother`.

**Cost.** A misled write runs the lenses twice for each item of its base. No other write pays. A lens that cannot translate one item alone was not checked, [until later](removal-takes-the-wrong-member-if-a-lens-needs-the-whole-array.md).
