# An addition to an int reads one less than was written, if the sum is held in fractions that round

**How it showed.** In one of 1,800 random histories of a sum, somebody who had seen everything changed 787 quarters to 789, and read 788. The sum was 197.24999999999997.

**Cause.** The write was joined to an earlier addition of its version, which so moved past one in a third version's units. The fractions then rounded another way, and the lens to quarters truncates.
[The rule against such a move](fraction-on-top-reads-short.md) looks only at the kinds of the two writes, which were both ints.

**Fix.** None yet. Never to join such additions would keep a cell for each while two versions take turns, [until the record's quota is full](additions-fill-the-quota.md), which is worse. The sum itself is right to within 10^-12.

We tried to keep such an addition apart only where fractions lie between its units and those of the one that it would pass. That mends this history, but two versions that take turns then keep a cell for nearly every write: 49 after 53 turns in `TestYearsOfAdditionsLeaveAFewCells`.
To do so only in a chain of up to 32 cells passes both tests. But a sum that is in use soon has that many, and then has the bug as before, so it would only hide it from its test.

Two other ways fail on paper. If the joined cell set the int and kept the remainder, a sum that is a hair below a whole quarter would keep nearly a quarter as its remainder, and so become wrong by that much. And to round the sum to 15 digits would make three thirds less than one.

**Test.** `TestAnAdditionToAnIntReadsAsWrittenOverFractionsThatRound` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
