# An addition to an int reads one less than was written, if the sum is held in fractions that round

**How it showed.** In one of 1,800 random histories of a sum, somebody who had seen everything changed 787 quarters to 789, and read 788. The sum was 197.24999999999997.

**Cause.** The write was joined to an earlier addition of its version, which so moved past one in a third version's units. The fractions then rounded another way, and the lens to quarters truncates.
[The rule against such a move](fraction-on-top-reads-short.md) looks only at the kinds of the two writes, which were both ints.

**Fix.** None yet. Never to join such additions would keep a cell for each while two versions take turns, [until the record's quota is full](additions-fill-the-quota.md), which is worse. The sum itself is right to within 10^-12.

**Test.** `TestAnAdditionToAnIntReadsAsWrittenOverFractionsThatRound` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
