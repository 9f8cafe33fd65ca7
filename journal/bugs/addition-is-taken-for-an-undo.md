# An addition to a sum is taken for the undo of a rejected one

**How it showed.** `make promises-clashes-3 SEED=9950` failed with one D43 and ten P12. In episode 227 a tablet took 11 from a sum in an edit that was rejected, and then added 11. The sum ended as 65, and not 76, with no conflict.
The P12s are conflicts over sums that had lost nothing. In the three that were read, a device had made an addition on top of a rejected one that went the other way.

**Cause.** This is inferred from the record. Both are what [the fix for corrections](corrected-sum-goes-negative.md) sets out to do: it leaves out a write that exactly reverses a rejected one, and disputes any other that goes against it.
An edit does not say whether its author meant a figure or a difference. The check, and the promises that it tests, take each for a difference.

**Fix.** None yet, and none has been built. An exact reversal could be a conflict too, so that its author is told. The check would still report those conflicts as P12.

**Test.** `lab/bugs/addition-is-taken-for-an-undo.test.js` is expected to fail.

**Cost.** None.
