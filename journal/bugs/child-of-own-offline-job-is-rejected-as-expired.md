# The children of a device's own new job were rejected as expired

**Found by** an independent test of the later fixes.

**How it showed.** Offline, Ana created a job, relaunched, and added a visit and a photo. Meanwhile the space expired other records. Both were rejected as `record_missing`.

**Cause.** [The new check for an expired parent](late-child-goes-to-an-expired-parents-namesake.md) did not know that an earlier launch had created the job.

**Fix.** The check now spares a parent that the device itself has created.

**Test.** "a photo of the device's own new job is not doubted, although it has relaunched" in `lab/bugs/expired-parents.test.js`.
