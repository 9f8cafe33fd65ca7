# A page that was slow to prepare could go on after its asker had given up

**How it showed.** `TestASlowPageEndsEarlyAndStillAdvances` failed now and then on a busy machine.

**Cause.** [A page's time limit](changes-stall-on-a-long-chain.md) allowed it at least as long as it had taken to prepare, however long that was.

**Fix.** It is never allowed more than the asker's whole wait.

**Test.** `TestAPageThatWasSlowToPrepareEndsWithinItsAskersWait` in `internal/shard/reads/budget_test.go`.

**Cost.** None.

**Review.** The fix was incomplete, and its test demanded the mistake: [the time of preparing was not counted](page-forgets-its-preparation.md). That is fixed.
