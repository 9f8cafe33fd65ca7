# After a restore, a formula takes another child for the last

**Found by** an independent test of backups.

**How it showed.** A job's field was `readings.state.last()`. Ana added a reading, and Bo the next. After a restore he reconnected first. The list was in its order, but the field showed hers, and nobody was told.

**Cause.** A formula reads children in the order of their births, and a birth is the create's position in the restored log.

**Fix.** None yet, and none was built. Devices compute both the births and the formula, and those of release 0.2 must agree with the server. By reasoning, the leader would have to log a returning child whole, with its former birth, as a move does. The resolver also finds a record's create by its birth, so that would have to change too.

**Test.** It is expected to fail in `lab/bugs/order-of-return.test.js`.

**Cost.** None.
