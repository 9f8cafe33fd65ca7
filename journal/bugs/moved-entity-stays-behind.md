# An entity that is moved stays behind without its values

**How it showed.** Customers are made from their orders. A customer with a note and an order was moved to another space. The call succeeded, and the customer still read in the old space, with no note. A new note that was sent there was acknowledged, and did not show there: it had replaced the note in the new space.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/moved-entity-stays-behind.test.js`, which is expected to fail.

**Cost.** None.
