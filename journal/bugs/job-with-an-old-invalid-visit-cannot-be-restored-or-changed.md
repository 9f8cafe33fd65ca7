# A job with an old invalid visit could not be changed or restored

**Found by** an independent test of the latest fixes.

**How it showed.** A visit was older than a rule that it broke. Its job could not be closed, have its limit raised, or be restored after a delete.

**Cause.** [The new test of a changed parent's children](parent-leaves-its-child-invalid.md) did not ask whether the edit had made them invalid.

**Fix.** A child refuses the edit only if it passed before. A change to a deleted parent, or to its child, is tested at once, so its restore needs no test.

**Test.** [rules-that-read-a-parent.test.js](../../lab/bugs/rules-that-read-a-parent.test.js).

**Cost.** None.
