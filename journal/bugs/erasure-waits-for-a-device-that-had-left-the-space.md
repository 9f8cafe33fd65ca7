# An erasure after a restore waits for a device that had left the space

**Found by** an independent test of the latest fixes.

**How it showed.** The erasure is refused as `devices_absent` for a device that had left the space before the backup. So it is for one that may only read, or whose token was revoked.

**Cause.** [The wait](erasure-after-a-restore-takes-another-jobs-photo.md) goes by every space that a device has ever followed.

**Fix.** A sighting now says in which of its spaces the device still works: those that it follows or asks about, and may write to. A synced device asks about every space that it keeps without a feed, so the server needs nothing new from it, and the SDK of release 0.2 is covered too. We first meant to go by the feeds alone, which would have missed an app that follows only the space on its screen.

**A device whose token was revoked still counts, on purpose.** Its user can sign in again, and it then sends the edits that the restore lost. A restore itself revokes every token unless it has the whole list. `devices forget` says that a device is gone for good.

**Test.** [erasure-after-a-restore.test.js](../../lab/bugs/erasure-after-a-restore.test.js).

**Cost.** A device that came back to the space, or gained the right to write there, after the backup is now [one of which the server cannot know](erasure-after-a-restore-takes-another-jobs-photo.md). A backup of release 0.2 still lists every space that a device has followed.
