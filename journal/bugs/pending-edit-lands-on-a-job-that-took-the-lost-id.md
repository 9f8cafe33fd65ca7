# After a restore, a pending edit lands on a new job with the lost id

**Found by** an independent test of the fixes.

**How it showed.** Bo closed a job offline. A restore lost the job, and the office gave its number to another. His edit closed that one, and nobody was told.

**Cause.** The leader's shortcut skipped [the check that rejects a returning edit](returning-edit-lands-on-a-job-that-took-the-id-first.md).

**Fix.** Such edits take the full steps. [A backup with no edit needed another fix](edit-lands-on-a-namesake-in-a-space-younger-than-the-backup.md), since the check passed the records of a space's first epoch. Commit 47dea5e4 ended that exception, and we took that back. A rebuild by `shapeshift dev` also creates every record anew, and an ordinary increment was then not applied. We first took back the wrong one of the two changes.

**Test.** `lab/bugs/returning-edits.test.js`.

**Cost.** Every edit that was pending across a restore takes the full steps.
