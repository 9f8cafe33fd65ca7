# A backup from the middle of an upgrade failed to restore

**Found by** an independent test of the fixes.

**How it showed.** Jobs with photos were erased while one node of five still ran release 0.2, and the backup went through that node. Its restore brought the data back, and then failed every time.

**Cause.** That node passed on the list's lines about files without their hashes. The restore took each for an erasure that it could not repeat.

**Fix.** A line that names no record, field or file is not due. The backup then has what one of release 0.2 has.

**Test.** `TestALineThatNamesNothingIsNotDue` in `internal/edge/api/model`.

**Cost.** None.
