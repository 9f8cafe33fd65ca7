# A count that went below zero lost its loose items, beyond a version in boxes

**How it showed.** Version 2 made single items into boxes of 12, and version 3 made them single items again. Version 1 had 29, which version 3 read as 24. It wrote -12, and version 1 read -12 and not -7, with no conflict.

**Cause.** The lens rounds towards zero, so -7 items are no whole box. No record that agrees with the lenses has both -7 in version 1 and -12 in version 3. [Putting the remainder back](loose-items-on-both-sides-of-boxes.md) would hide the author's write, so it is left out.

**Fix.** The fold carries the author's total along its route, one lens at a time, and gives each finer slot the remainder that it had. It runs no lens back, so version 1 reads -7 and version 3 reads -12.
An earlier try left version 3 a box short for good, because it measured a remainder from the next author's base. It is now measured from the neighbouring slot, as the record holds that. This replaces the write that went only as far as it changed something.

**Test.** `TestLooseItemsStayWhenASumGoesBelowZeroBeyondBoxes` in `model/lens/sums_test.go`, and the stories "the loose items stay when the sum crosses zero, and when it comes back" and "an addition that races keeps them too" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** After a crossing, the version in boxes may read -1 beside -7 items, where its lens would give 0. The next write of items puts that right. Nodes and devices must upgrade together.

**Review.** With the outcome with remainders taken out of TypeScript, its stories fail. We crossed zero behind three lenses that clamp. The loose items stay if the lens clamps on the way to boxes, and are dropped if it clamps on the way back.
