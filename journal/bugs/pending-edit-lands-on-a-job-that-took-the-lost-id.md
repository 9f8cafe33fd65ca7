# After a restore, a pending edit lands on a new job with the lost id

**Found by** an independent test of the fixes.

**How it showed.** Bo closed a job offline. A restore lost the job, and the office gave its number to another. His edit closed that one, and nobody was told.

**Cause.** The leader's shortcut skips [the check that rejects a returning edit](returning-edit-lands-on-a-job-that-took-the-id-first.md).

**Fix.** There is none yet. Commit c64f3504 had such edits take the full steps, and was taken back. A rebuild by `shapeshift dev` also creates every record anew, so it then rejected an ordinary increment. It also made a pending edit show on a record to which it was then not applied, which an existing test forbids. By reasoning, an edit that takes the full steps for another reason is still rejected after such a rebuild.

**Test.** It is in `lab/bugs/late-and-returning-still-open.test.js`, and is expected to fail.

**Cost.** None.
