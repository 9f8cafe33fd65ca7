# A move on top of two rejected ones can double an item

**How it showed.** Jobs a and b each had a part `p`. A device moved the second to job e and the first to job c, and both moves were rejected. It then moved the second to job c. The first ended in jobs a and c, with no conflict.
A review of [the third move](third-move-doubles-item.md) found it, in one of 4,000 random histories.

**Cause.** Not known. Job c had never had an array, so the write to it may be [stored whole](rejected-move-doubles-item.md), with the item that only a rejected edit had put there.

**Fix.** None yet. Nothing has been tried.

**Test.** `TestAMoveOnTopOfTheRejectedMovesOfTwoNamesakesDoublesNeither` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
