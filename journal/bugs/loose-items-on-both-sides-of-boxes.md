# A new app added one item, and the oldest app lost five

**How it showed.** Version 2 made single items into boxes of 12, and version 3 made them single items again. Version 1 had 29, which version 3 read as 24. It wrote 25, and version 1 read 24, with no conflict.

**Cause.** Each end has loose items that the boxes hide from the other. The fold could put a remainder back only with a whole write, which would have replaced the other end's.

**Fix.** The fold adds in the author's units, and then puts each remainder back with a write that goes only as far as it changes something. Version 1 keeps 29, and version 3 has 25. [A later fix](loose-items-lost-below-zero.md) replaced that write, since it failed where the sum crosses zero.

**Test.** The stories "a sum in single items, then boxes, then single items again" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play, and `TestLooseItemsStayOnBothSidesOfBoxes` in `model/lens/sums_test.go`.

**Cost.** A few more runs of the lenses, in a merge over finer units. Nodes and devices must upgrade together.

**Review.** Thousands of additions from both ends showed that [each kept a cell](additions-fill-the-quota.md). The reviewer has since replaced the fix, to mend the crossing of zero, and its tests fail without the new one. Three writers at all three versions then made 60 random histories of 60 additions, with backlogs and across zero. No item was lost, each addition counted in full in its own units, and none was a conflict.
