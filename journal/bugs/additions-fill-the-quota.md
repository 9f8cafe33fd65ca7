# Ordinary additions to a sum kept a cell each, until the record's quota was full

**How it showed.** Two versions added to one count in turn, each after a sync. If items had become boxes and then items again, or if a lens rounded boxes up, every addition left a cell, and [a chain of some thousands is rejected](endless-chain.md).
One version did the same at each race. So did every addition in megabytes to a sum of more than 4.5 GB that had once been written in bytes.

**Cause.** Behind a lens with no scale, an addition took the place only of the one just before it, in the same slot. No plain write ends that chain, since some remainder is always to be kept. For the bytes, the test for overflow multiplied the figure by the scale, although it was already in the finest units.

**Fix.** A write whose author had missed nothing keeps the remainders that the record has, whatever its base. So once a chain has over 32 cells, it removes the earlier sums of its own slot. The test for overflow leaves a figure in the finest int as it is.
In 40 random histories of 70 additions that cross zero, every version read the same with and without the removal.

**Test.** `TestYearsOfAdditionsLeaveAFewCells` in `model/lens/sums_test.go`, whose flag `-additions` makes it longer. It has passed with 20,000 turns for each of its eight catalogs. Go, TypeScript and the reference play `TurnsHistory` of `model/lens/lenstest/sums.go`.

**Cost.** In such a long chain, a remainder that a removed cell had lost to a clamp or an overflow came back, until [a later fix](clamped-remainder-comes-back.md). Nodes and devices must upgrade together.

**Review.** We took the shortening out of TypeScript, and the comparison with Go failed. Without the new test for overflow it did not, so there is now a story for that, "additions to a large figure become one cell". We then added to a sum behind a lens that clamps.
The exception to law 9 hides a wrong answer, which became [a bug of its own](clamped-remainder-comes-back.md). The fix should stay, since the old bug rejected ordinary edits.
