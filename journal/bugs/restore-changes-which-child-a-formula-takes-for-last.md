# After a restore, a formula takes another child for the last

**Found by** an independent test of backups.

**How it showed.** A job's field was `readings.state.last()`. Ana added a reading, and Bo the next. After a restore he reconnected first. The list was in its order, but the field showed hers, and nobody was told.

**Cause.** A formula reads children in the order of their births, and a birth is the create's position in the restored log.

**Fix.** The leader [lowers the birth](../order-of-births.md) of a record that comes late.

**Test.** `lab/bugs/order-of-return.test.js` and `lab/bugs/order-of-births.test.js`.

**Cost.** Each such record is logged again.
