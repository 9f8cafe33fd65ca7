# An erasure after a restore waits for a device that had left the space

**Found by** an independent test of the latest fixes.

**How it showed.** The erasure is refused as `devices_absent` for a device that had left the space before the backup. So it is for one that may only read, or whose token was revoked.

**Cause.** [The wait](erasure-after-a-restore-takes-another-jobs-photo.md) goes by every space that a device has ever followed.

**Fix.** **It is still open.** Such a device could have come back, or gained the right to write, after the backup. `--now` or `devices forget` ends the wait.

**Test.** It is in [erasure-after-a-restore.test.js](../../lab/bugs/erasure-after-a-restore.test.js), and is expected to fail.

**Cost.** None so far.
