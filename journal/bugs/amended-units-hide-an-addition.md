# After an amendment has made units coarser, an addition on top of a pending edit reads too high

**How it showed.** As a breach of law 9, in one of 30,000 random histories of sums. It comes down to four edits. Version 3 counts in quarters of version 2's units, and an amendment makes those dozens. Before it, Cy adds 3 in version 2, and Bo adds 1 in version 3.
Ana then reads 48 in version 2, and writes 51 on top of a pending edit. She reads 54.

**Cause.** Bo had seen Cy's addition, and wrote in what were then the finest units. His cell therefore stands for both, and keeps no remainder of Cy's, just as a plain write would not. The amendment only changes what his figure is worth.
Ana's addition was joined to Cy's, which so moved behind Bo's, and counted again.

**Fix.** An addition is not joined to an earlier one past a cell of coarser units that contests no finer slot. The specification, Go, TypeScript and the reference agree.

We first had every sum keep the remainders that it meets, so that Cy's 3 would show after the amendment. That broke law 9 in 293 of 4,000 random histories, since a write on top of a pending edit must read as a plain one does.

**Test.** `TestAnAdditionOnTopReadsAsWrittenAfterAnAmendmentHasMadeUnitsCoarser` in `model/lens/sums_test.go`, and the vector "an addition is not joined to one that a later write stands for". 4,000 more random histories keep every law.

**Cost.** Such a sum keeps one more cell. Nodes and devices must upgrade together.

**Review.** Its test fails without the fix. We compared the rule in Go, TypeScript and the reference by reading, and 600 new random histories of sums keep every law.
