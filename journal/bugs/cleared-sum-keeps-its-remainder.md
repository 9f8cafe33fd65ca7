# Loose items come back, if a sum is cleared and written again before the verdict

**How it showed.** In one of 1,800 random histories of a sum, a write on top of a pending edit left another version a remainder that it did not have with no edit pending. Behind a lens that clamps, 29 items that were cleared and then written as 3 boxes made 41, and not 36.

**Cause.** The second write started from the null that the first had written, so the two became one cell. That cell cleared nothing.

**Fix.** A write never extends a clearing.

**Test.** `TestAWriteOnTopOfAClearedSumBringsBackNoRemainder` in `model/lens/sums_test.go`, and the story "but not a clearing, though the next write is on top of it" in `spec/vectors/lenses/contests.yaml`.

**Cost.** Nodes and devices must upgrade together.
