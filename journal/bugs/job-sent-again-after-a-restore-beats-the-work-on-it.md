# A job that was sent again after a restore beat the work on it

**Found by** an independent test of the later fixes.

**How it showed.** A restore lost a job that Bo had closed, and the office repeated its create. Bo's released edit lost to the create's values. The job stayed open, with a conflict, and he had nothing left to retry.

**Cause.** [Edits had just begun to wait for a lost record](edit-returns-before-its-records-create.md), and any create of its id released them.

**Fix.** Only the create that returns from the lost history releases them. Their author can still retry them, which closes the job.

**Test.** "a held edit does not land on a new job with the lost one's id, unless it is retried" in `lab/bugs/returning-edits.test.js`.
