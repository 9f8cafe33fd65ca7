# A restore deletes a job that was kept and then worked on

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Bo deleted a job, Ana wrote to it unaware, Bo kept her work, and she wrote again. She returned first. The job ended deleted, and his keep was held for good. Both were told.

**Cause.** The returning delete met only her last write, so the conflict that he had kept never arose. Another could stand in for it only if the keeper was its loser.

**Fix.** A later op of the same writer also stands in if she had seen the keep. The keep still ranks no later than it did.

**A wrong step.** At first anybody's work that had seen the keep stood in. But a keep marks the op that it names as applied, so if that returned afterwards it was skipped, and lost in silence. The finder's random stories showed that, and a seed of the lifecycle broke a law. A later op of the same writer proves that the named one is back.

**Test.** `TestAJobThatWasKeptAndThenWorkedOnIsKeptAgain` in `model/resolve`.

**Cost.** None.

**Review.** Another model played 3,600 random stories of deletes, keeps and later work, and mended [the case of a colleague's work](restore-deletes-a-kept-job-on-which-a-colleague-has-worked.md).
