# After a restore, a sum starts from another figure

**Found by** an independent test of backups.

**How it showed.** A sum followed the formula `hours * 60`. Ana added 2, which made it 422, and Bo then changed the hours to 1. After a restore he reconnected first, and the sum was 62, with no conflict.

**Cause.** The first increment evaluates the formula, and did so on the records as they were when it returned.

**Fix.** A returning op evaluates it without the ops whose turns are later.

**The reverse is still open.** If the hours changed first and return last, the sum starts from the backup's hours, and nobody is told. The increment's base cannot stand in, since it may hold a colleague's lost increment, which would then count twice. The late change would have to correct the sum, which was not built.

**Test.** `lab/bugs/order-of-return.test.js`. The open case is expected to fail there.

**Cost.** Such an op reads the history of each record that the formula reads.
