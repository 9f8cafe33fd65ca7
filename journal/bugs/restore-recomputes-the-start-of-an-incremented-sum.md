# After a restore, a sum starts from another figure

**Found by** an independent test of backups.

**How it showed.** A sum followed the formula `hours * 60`. Ana added 2, which made it 422, and Bo then changed the hours to 1. After a restore he reconnected first, and the sum was 62, with no conflict.

**Cause.** The first increment evaluates the formula, and did so on the records as they were when it returned.

**Fix.** A returning op evaluates it without the ops whose turns are later.

**The reverse** stayed open until release 0.4: if the hours changed first and returned last, the sum started from the backup's hours. The server [now holds the increment](../known-bugs/returns.md) until the formula gives the figure that its author saw.

**Test.** `lab/bugs/order-of-return.test.js`.

**Cost.** Such an op reads the history of each record that the formula reads.
