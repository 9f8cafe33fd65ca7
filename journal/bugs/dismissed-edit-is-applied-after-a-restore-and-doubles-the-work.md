# After a restore, a dismissed edit was applied, and doubled the work

**Found by** an independent test of the later fixes.

**How it showed.** A restore lost a job that the office had created. Bo dismissed his rejected edit, created the job again and entered his work anew. The job then had his parts and his visit twice, with no conflict.

**Cause.** [Edits had just begun to wait for a lost record](edit-returns-before-its-records-create.md), and any create of its id released them.

**Fix.** Only the create that returns from the lost history releases them. Their author can still retry them.

**Test.** "a held edit does not land on a new job with the lost one's id, unless it is retried" in `lab/bugs/returning-edits.test.js`. There the office creates the job again, and nothing is dismissed.
