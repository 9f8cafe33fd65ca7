# Loose items that a lens had clamped away come back, sixty additions later

**How it showed.** An old app counts items, and reads a negative count of boxes as none. The count went below zero and came back, and its 5 loose items were gone. Sixty additions later, one more box of 12 took it from 744 to 761, and nobody was told.

**Cause.** [A long chain of additions is shortened](additions-fill-the-quota.md), and the cells that went were those in which the clamp had dropped the remainder. Law 9 was given an exception for this, but it is a wrong answer. It is less than one of the coarser units.

**Fix.** The remainder is never lost, so it does not matter which cells go. Once the fold has told a remainder apart, the slot's state remembers it, also where the lens is flat, fails, overflows or gives null. The count is 29 again at 2 boxes, and stays right.
What lies beyond a clamp is still no remainder. Our first attempt had missed that: it kept whatever a flat lens left over, so that 500 items behind a ceiling became 416 when somebody wrote 3 boxes.

Two more ways to lose loose items went with it. The lens's step is now measured downwards too, which matters at the edge of a ceiling. And a slot whose figure the write must replace no longer costs the other slots their remainders.
We played 30 random histories with races for each of 13 catalogs, both with chains shortened past 3 cells and with none shortened. Every version read the same after every write. Law 9 has lost its exception.

**Test.** `TestLooseItemsOutlastAClampHoweverLongTheChain`, `TestLooseItemsStayThoughAnotherVersionLosesItsFigure` and `TestItemsBeyondAClampAreNotLoose` in `model/lens/sums_test.go`, and the story "the loose items outlast the clamp".
Go, TypeScript and the reference play `ClampedHistory` of `model/lens/lenstest/sums.go`.

**Cost.** While the count is beyond the clamp, the old app reads the clamp's figure with the loose items added, such as 5 for -3 boxes. It already did so after the first such write. Nodes and devices must upgrade together.

**Review.** A second reader played 60 histories of 120 additions around the clamp, from two versions, with races, pending edits and rejections, against a plain count. All agreed after every write. The laws held on about 230 new clamped histories.
New histories of sums found that [a remainder could outlast a clearing](cleared-sum-keeps-its-remainder.md), which is now fixed.
