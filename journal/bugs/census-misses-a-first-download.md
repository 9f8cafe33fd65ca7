# A file was collected because the census had missed a first download

**Who found it.** An independent test of the admitted limits, by a model. Release 0.4 has it too.

**How it showed.** A new tablet synced once, and its node was killed at once. The tablet stayed away for longer than the retention, and the office replaced a job's photo. Offline, the tablet had copied the old photo to another job. Its edit was applied, but the file was gone.

**The cause.** A space keeps the files that an absent device may name, but it knows of a device only by its sighting. That waited in the node's memory for a quarter of a second or more.

**The fix.** When a device that may write begins a download from nothing, its node stores the sighting at once, while it fetches the first page. The page waits for that, for at most a second. A node does so for 64 connections a second, after a burst of 512, and any more are not held up.

The first try only sent the node's queue early. But a home gathers sightings for half a second, so each first download waited that long, and a test that connects 512 devices in turn took five minutes. Such a sighting now says that it is urgent, and ends its batch.

To make every return wait was rejected, since a fleet's returns are the busiest time that a cluster has, and nearly all of them change nothing here: a sighting covers the files of the next half retention. A file of sightings on the node's own disk would have put a write on the same path.

**The test** is `TestADeviceIsKnownToFollowASpaceBeforeItsFirstDownloadEnds`.

**What it costs.** A first download waits for one commit, which runs beside its fetch and its meeting with the space. If the device's home shard is down, it waits a second. That was not measured.

**What is left.** The census can still miss a return after more than half the retention, a first download in a storm of them, and one while its home shard is down, if the node is then killed within seconds. [A script](../../lab/open/admitted/file-is-collected-although-a-device-that-returned-names-it.mjs) showed the first in two runs of four, on a busy machine.
