# After a restore, a held edit landed on another job with the lost job's id

**Found by** an independent test of the later fixes.

**How it showed.** Bo had closed job 1042, which a restore lost. The office gave the free number to another job. That was closed with Bo's parts, and nobody was told.

**Cause.** [Edits had just begun to wait for a lost record](edit-returns-before-its-records-create.md), and any create of its id released them.

**Fix.** Only the create that returns from the lost history releases them. Their author can still retry them.

**Test.** "a held edit does not land on a new job with the lost one's id, unless it is retried" in `lab/bugs/returning-edits.test.js`.
