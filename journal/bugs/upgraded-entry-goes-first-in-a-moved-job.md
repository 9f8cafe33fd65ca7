# An entry that was added offline in release 0.1 went first in a job that had moved

**Found by** an independent test of upgrades and restores.

**How it showed.** Ana appended, inserted or dragged entries offline. The job moved to a space with a longer log, and the cluster was upgraded. Her entries stood first.

**Cause.** Entries stand by positions in their space's log, which 0.1 renumbered at each move. It renumbered an edit that followed too, but the upgrade dropped the tables for that.

**Fix.** The upgrade keeps those tables. The node that carries such an edit takes its places through each move that its author had not seen, also if the job has come back.

**Test.** `lab/bugs/upgraded-lists-of-moved-jobs.test.js`, which failed without the fix. It has one move, two, and a return.

**Cost.** Each move that 0.1 still remembered leaves a row, and so does each of its records. They never expire. An op that places or deletes costs one read for each space on its way. A cluster that release 0.2 has upgraded has no tables, and still has the bug.
