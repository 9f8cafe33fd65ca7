# To remove a member from a set had no effect if the device had another edit on its way

**How it showed.** Ana and Bo, on two versions, both added the hazard "gas". Ana synced, and later removed it while another edit of hers had no verdict. The removal was acknowledged, and the hazard stayed. `TestLaws` found it, once in some thousands of histories.

**Cause.** Her removal was joined with her addition into one cell that changed nothing, as if she had never seen Bo's.

**Fix.** A write that has missed nothing is not joined with a cell that had raced through a lens, unless both are sums.

**Test.** `TestAnEditOnTopTakesNothingBackThatItsAuthorHasSeenMerged` in `model/lens/ontop_test.go`.

**Cost.** One more cell, until a plain write ends the chain.

**Review.** The test passes with this rule alone taken out, because [a later fix](removal-cancelled-by-applied-addition.md) covers its case too. It fails with both taken out.
