# A restore adds an earlier increment to a figure that was kept

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Ana kept her 60 against a total of 1,160. After a restore Cy, whose 1,000 had been in that total, returned last. The sum was 1,060, with no conflict.

**Cause.** A keep of a figure was only one more share in the sum, to which nothing gives way, and a replay that has a keep is never exact.

**Fix.** The book notes a keep of what an op had itself written. A returning change that its keeper had seen gives way to it.

**A wrong step.** The first fix let a change give way to any keep in a sum. But the side that loses to a clearing is a total of several people's work, and an earlier increment belongs in it. Such a keep could still end with another total, which [a later fix](restore-changes-the-total-that-was-kept-against-a-clearing.md) ended.

**Test.** `TestAKeptFigureOverrulesAnAdditionThatReturnsAfterIt` in `model/resolve`.

**Cost.** None.
