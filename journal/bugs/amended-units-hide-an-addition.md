# After an amendment has made units coarser, an addition on top of a pending edit reads too high

**How it showed.** As a breach of law 9, in one of 30,000 random histories of sums. It comes down to four edits. Version 3 counts in quarters of version 2's units, and an amendment makes those dozens. Before it, Cy adds 3 in version 2, and Bo adds 1 in version 3.
Ana then reads 48 in version 2, and writes 51 on top of a pending edit. She reads 54.

**Cause.** Her addition is joined to Cy's, which so moves behind Bo's. Before that, his cell had hidden Cy's 3, which is less than a dozen. It seems to keep no remainder because it was written when its own units were the finer ones.
The cells were traced, but that last step is read from the specification. Two simpler stories with real devices did not show it.

**Fix.** None yet.

**Test.** `TestAnAdditionOnTopReadsAsWrittenAfterAnAmendmentHasMadeUnitsCoarser` in `model/lens/known_test.go` is expected to fail.

**Cost.** None.
