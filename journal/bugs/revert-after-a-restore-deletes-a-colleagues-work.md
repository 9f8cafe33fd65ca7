# A revert after a restore deleted a job with a colleague's work

**Found by** an independent test of the operator's tools.

**How it showed.** A bad app undeleted a job, and Ana then worked on it. After a restore her tablet reconnected first. The revert deleted the job, listed nothing and succeeded.

**Cause.** [The revert took the order of return for the order of writing](revert-after-a-restore.md).

**Fix.** Her work now keeps the job.

**Test.** "a record that the script restored keeps a colleague's later work" in `lab/bugs/revert-after-a-restore.test.js`.
