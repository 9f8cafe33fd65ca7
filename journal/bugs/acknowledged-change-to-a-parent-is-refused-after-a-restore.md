# An acknowledged change to a parent was refused after a restore

**Found by** an independent test of the latest fixes.

**How it showed.** Bo lowered a visit's hours, and Ana then lowered its job's limit. After a restore her edit returned first, and was refused.

**Cause.** [The new test of a changed parent's children](parent-leaves-its-child-invalid.md) met the visit as the backup had it.

**Fix.** An edit that was applied before a restore has had that test, and is spared it.

**Test.** [rules-that-read-a-parent.test.js](../../lab/bugs/rules-that-read-a-parent.test.js).

**Cost.** By reasoning, the visit is invalid until Bo returns. And in a restored cluster, a modified client could escape this one test by claiming that its edit returns.
