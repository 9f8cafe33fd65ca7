# Three nodes on old disks left a tablet `synced` and wrong

**Who found it.** The manual admitted it, and a model wrote the script that showed it.

**How it showed.** All disks were put back, and nobody ran `cluster abandon`. A tablet went on showing its lost job, never got a colleague's, and said `synced`.

**Cause.** Cursors and catalogs were compared with the log only on a cluster with one replica.

**Fix.** Every cluster compares them, and has the device start over, which also sends its lost edits again. A download always ends with its time.

**Options.** Treating every cluster as a single node passed the script too. But a push would then wait for the shards of all the device's spaces, a download could not resume at a new leader, and every device with a scope would download again after the upgrade, since its mark has another form. So a push waits only for the cursors of its own spaces, and that read takes no place in the queue of downloads.

**Test.** `TestThreeNodesOnOldDisksNoticeACursorFromALostHistory` in `internal/node`.

**Cost.** One small read for each space of a returning device's first push, unless its feed has answered first. It has not been measured in a storm. A device with a scope needed [a further fix](device-with-a-part-loses-an-edit-to-old-disks.md).

**Review.** An independent test, by a model, ran three nodes under 4,000 edits and queued moves through a rolling upgrade from release 0.4, kills, pauses, a split and an erasure, with devices of both releases. No node counted a cursor as lost, and every edit was there once.
