# A returning edit lands on a new job that has taken a lost job's id

**Found by** an independent test of the fixes to restores.

**How it showed.** A restore lost a job, and the office gave its number to another. Bo then reconnected, and his edit to the first was applied to the second, with no conflict.

**Cause.** An op names its record only by its address, which a restore frees. Only held edits were checked for that.

**Fix.** Every device's edit from before the restore is now rejected and kept, if its record or parent has had no create but new ones over HTTP. The op does not name the create that it rests on, so the server cannot tell a repeat of a lost HTTP create from a namesake. A retry says which it is.

[Two cases escaped this check at first](edit-lands-on-a-namesake-in-a-space-younger-than-the-backup.md).

**Test.** `lab/bugs/returning-edits.test.js`.

**Cost.** After the office has repeated a lost create, devices' edits to that record must be retried, or applied by an admin.
