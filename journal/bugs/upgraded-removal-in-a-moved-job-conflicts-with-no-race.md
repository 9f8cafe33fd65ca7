# A removal from release 0.1 had a needless conflict in a job that had moved

**Found by** an independent test of upgrades and restores.

**How it showed.** A pending removal of a list's entry conflicted with that entry's create, if the job moved before the upgrade.

**Cause.** An op that follows a move of 0.1 loses its cursor, and goes by its bases. A delete has none, so it had seen nothing.

**Fix.** A delete gets its cursor back, [renumbered as the record was](upgraded-entry-goes-first-in-a-moved-job.md).

**Test.** `lab/bugs/upgraded-lists-of-moved-jobs.test.js`, which failed without the fix. It also checks that a removal of unseen work is still a conflict.

**Cost.** None of its own.
