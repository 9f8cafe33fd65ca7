# An entity that came with a move lacks its lists

**Found by** an independent test of the fixes to moves.

**How it showed.** Ana gave a customer a hazard and a contact, and its order moved. The new space's copy had the hazard and no contacts.

**Cause.** A move copies the entity's own record, and each entry of a list is another record.

**Fix.** None yet, and none was tried. The entries stay in the old space.

**Test.** `lab/bugs/late-and-still-open.test.js`, which is expected to fail.

**Cost.** None.
