# The reference dropped a tracked cell that the specification keeps

**How it showed.** `fleet faults --moves --nodes 3 --faults 12 --rate 600` failed with seeds 8810 and 8811, as a breach of P12. The author of a postcode had been told that it was overwritten, and was told so again by a later write. No value was wrong.

**Cause.** [A fix](tracked-write-changes-a-merge.md) had made a tracked write leave an earlier cell that a contest has read, in the specification, in Go and in TypeScript, but not in the reference. A tracked cell that stays
can lose again (section 7 of the specification). The reference had dropped it, and so took that conflict for one that had not happened.

**Fix.** The reference has the same condition. The histories of the failed runs pass its check.

**Test.** `TestTheReferenceKeepsATrackedCellThatAContestHasRead` in `lab/history/reference/parts_test.go`.

**Cost.** None. The repeated conflict is a cost of the earlier fix.

**Review.** The test fails without the fix. By reading, the condition is that of Go and of sections 8.4 and 8.8, for texts and for arrays. The reference and Go agreed on the views and conflicts of 3,000 new races over an address and its parts, and on the views of 400 new histories of arrays.
But those also pass without the fix, so they show only that it broke nothing. We found no history that needs its half for arrays.
