# A delete that was sent again before an earlier undelete was rejected

**Found by** a model, from a reading of the restore's known issues.

**How it showed.** A backup had a job as deleted. Ana undeleted it, and a program deleted it again. After a restore the program returned first and heard `record_deleted`, and the job ended alive.

**Cause.** A program's edit to a deleted record is rejected, since its caller is there to be told. That was also so for one that had been acknowledged, and whose record is deleted only because of the order of return.

**Fix.** An edit with `former` is applied as a device's is. The earlier undelete then gives way to it.

**Test.** `TestAProgramsDeleteStandsIfItReturnsBeforeAnEarlierUndelete` in `model/resolve`.

**Cost.** If the undelete never returns, a resent update stays out of sight with a conflict, where it used to be rejected.
