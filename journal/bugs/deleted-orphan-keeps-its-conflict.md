# A deleted record with no parent kept its conflict

**Found by** an independent test of [the fix for such records](embedded-record-with-no-parent-is-not-shown.md), which had caused it.

**How it showed.** A draft with no job was created and deleted offline, and its author still listed a conflict.

**Cause.** Only a parent closed that.

**Fix.** A delete closes it too.

**Test.** [children-without-their-parents.test.js](../../lab/bugs/children-without-their-parents.test.js).

**Cost.** Such a delete takes the full steps on the leader. To restore the record does not open the conflict again.
