# A sum is too large, if an addition of 0 came first after it was cleared

**How it showed.** In one of 2,500 random histories of a sum. One version cleared it, which left the oldest its default of 29 items, and a racing write added 0. Two versions then added in turn. Somebody who had seen everything
changed 4 boxes to 6, and read 7. The sum was 85 items, where it should have been 80.

**Cause.** The first addition to an empty sum replaces what the other versions read, so it is never joined to a later one, which would move it. But the addition of 0 had left the sum empty, and the next one, which did replace it, was moved.

**Fix.** The first addition of anything but 0 keeps its place too.

**Test.** `TestTheFirstAdditionToAnEmptySumStaysFirstAfterOneOfZero` in `model/lens/sums_test.go`. The reference plays the same history.

**Cost.** One more cell for such a sum. Nodes and devices must upgrade together.

**Review.** The test fails without the fix. We played the laws on about 13,000 new histories of a sum, which include clearings and additions of 0, and compared 1,500 with the reference. None showed this fault.
