# An addition of one item added twelve

**How it showed.** Single items had become boxes, and then single items again. Ana saw 35 and added one, while Bo took away 11. The sum was 36, where it should have been 25, and nobody was told.

**Cause.** As Ana saw it, her item filled a box. The fold added that box in the first version's units, and since that lost no remainder it was taken for the best merge.

**Fix.** If to add in the author's own units loses nothing either, and gives another figure, that figure stands.

**Test.** The story "an addition that filled a box as its author saw it need not fill one" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play. `TestLooseItemsStayOnBothSidesOfBoxes` in `model/lens/sums_test.go` found it.

**Cost.** None.

**Review.** The reviewer has since [replaced the fix](loose-items-lost-below-zero.md), and the vector fails without the new one. Three writers at all three versions then made 60 random histories of 60 additions, with backlogs and across zero. No item was lost, each addition counted in full in its own units, and none was a conflict.
