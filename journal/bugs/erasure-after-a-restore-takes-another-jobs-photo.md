# An erasure after a restore took the photo of another job

**Found by** a review of the guides, and then by an independent test of what they admitted.

**How it showed.** After a backup, Ana added a photo to the wrong job, and Bo gave it to the right one. The cluster was restored, and the wrong job was erased. Ana reconnected 15 s before Bo. The photo was gone from the server and from both tablets.

**Cause.** The server took Ana's create for the last word on the photo's parent. Until Bo is back, it cannot tell this story from the one in which he did nothing, and in which the photo must go within the hour.

**Fix.** The erasure is refused as `devices_absent` until the devices that the backup lists for the space have synced, unless it says `now`. Two other designs were weighed, and not built. To keep the child hidden until everybody is back would report an erasure as done while its values stay for weeks. To bring the child back from Bo's copy would need an erased id to be usable again on every device, and could not bring back a file that he had not downloaded. The first form of the fix took an upgrade from release 0.1 for a restore, so erasures failed after one. `lab/released` showed that. It also missed devices that had first synced just before the backup, so a backup now has the nodes store what they have seen.

**One case is left, and no server that has only the backup can close it.** A device that began to work in the space after the backup is on no list. This is reasoned. Take two stories in which the cluster and its file store are lost, and Ana has returned. In the first, Bo got a new tablet after the backup, gave the photo to the right job after Ana's last sync, and stays away for a month. In the second there is no Bo. The backup, Ana's tablet and every message are the same in both, whatever they are made to carry, since all that Bo did touched only his tablet and what was lost. In the second story the photo must be gone from the server and from Ana's tablet an hour after the erasure, so it is in the first too. The only way out is to refuse every such erasure for the whole retention, and an admin would then pass `now` each time and lose the wait for the devices that are known.

In release 0.3 the answer to such an erasure had a `caution`, which came after the photo had gone. Release 0.4 takes that only way out, and [no longer asks which devices are absent](../commands-that-cannot-prove.md#an-erasure-after-a-loss).

**Test.** [erasure-after-a-restore.test.js](../../lab/bugs/erasure-after-a-restore.test.js).

**Cost.** For the retention after a restore, every such erasure needs `now`.
