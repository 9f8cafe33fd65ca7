# The Go client shows a pending child in a space that its parent has only passed through

**How it showed.** In the promise check's run of restores, with seeds 8612 to 8614. It needs no restore. An edit changes a job and gives it a child, and the job moves twice before the edit has its verdict.
The device shows the child in the second space without its job, and also in the third. That lasts until the log brings the edit. Nothing stored is wrong.

**Cause.** It has not been traced. An edit that only creates the child does not show the bug.

**Fix.** None yet, and nothing has been tried.

**Test.** `lab/bugs/go-child-stays-after-two-moves.test.js`, which is expected to fail.

**Cost.** None.
