# A count that went below zero lost its loose items, beyond a version in boxes

**How it showed.** Version 2 made single items into boxes of 12, and version 3 made them single items again. Version 1 had 29, which version 3 read as 24. It wrote -12, and version 1 read -12 and not -7, with no conflict.

**Cause.** The lens rounds towards zero, so -7 items are no whole box. No record that agrees with the lenses has both -7 in version 1 and -12 in version 3. [Putting the remainder back](loose-items-on-both-sides-of-boxes.md) would hide the author's write, so it is left out.

**Fix.** None yet. We tried putting it back without running the lenses towards the author. That gave -7 and -12, but the next write in version 1 took the whole box of difference for a remainder of version 3.
That version then stayed a box short for good, which is worse than to lose part of a box once. A lens that rounds down, such as `int(math.floor(double(n) / 12.0))`, does not have the bug.

**Test.** `TestLooseItemsStayWhenASumGoesBelowZeroBeyondBoxes` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
