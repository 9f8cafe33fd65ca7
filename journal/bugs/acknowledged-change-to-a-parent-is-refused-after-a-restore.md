# An acknowledged change to a parent was refused after a restore

**Found by** an independent test of the latest fixes.

**How it showed.** Bo lowered a visit's hours, and Ana then lowered its job's limit. After a restore her edit returned first, and was refused.

**Cause.** [The new test of a changed parent's children](parent-leaves-its-child-invalid.md) met the visit as the backup had it.

**Fix.** We first spared that test to an edit that says it was applied before a restore. [That left the child invalid](returning-claim-leaves-a-child-invalid.md), so the edit is now [held until the child's has returned](rule-refuses-an-edit-that-returns-early.md).

**Test.** [rules-that-read-a-parent.test.js](../../lab/bugs/rules-that-read-a-parent.test.js).

**Cost.** Ana's edit is listed as held until Bo returns.
