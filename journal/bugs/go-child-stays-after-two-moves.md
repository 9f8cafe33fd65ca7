# The Go client shows a pending child in a space that its parent has only passed through

**How it showed.** In the promise check's run of restores, with seeds 8612 to 8614. It needs no restore. An edit changes a job and gives it a child, and the job moves twice before the edit has its verdict.
The device shows the child in the second space without its job, and also in the third. That lasts until the log brings the edit. Nothing stored is wrong.

**Cause.** The part of an edit that is shown in another space did not say that its records were moving, nor which version had written it. So nothing hid its child when the parent left that space.

**Fix.** It now says both, as the SDK's does.

**Test.** `TestAPendingChildIsNotShownWhereItsParentHasOnlyPassedThrough` in `client/restore_test.go`.

**Cost.** None.

**Review.** The test fails with the fix undone. An edit with a child and a grandchild was shown in two further spaces in turn, and neither showed either record. The moves were played as in the test, with no server.
