# A device with a part of a space loses an edit untold when every disk is put back

**Who found it.** The model that wrote [the fix for other devices](cluster-on-old-disks-leaves-a-tablet-wrong.md) admitted the gap, and another wrote the script.

**How it showed.** All three nodes are put back to a snapshot of their disks, and nobody runs `cluster abandon`. Ana holds a part of the space, and had an edit acknowledged after the snapshot. The office's new edits pass her cursor before she returns. Her edit is gone, and nobody is told, although her copy ends equal to the server's.

**Cause.** On several nodes, the mark of such a device had no time. So its cursor was noticed only while it was past the end of the log.

**Fix.** Once every node has protocol 22, all marks have the form of a single node's, with 20 bits of the time. The device then starts over, and sends its edit again. A mark with no time still stands for its copy, so the upgrade makes nobody download.
The two forms look alike, so the cluster's map now says when its protocol last rose. A mark is compared only if the change at its cursor is over an hour later than that, which allows for clocks and for nodes that are slow to hear.

**Options.** These were weighed on paper. A tag within the mark would take bits from the digest or the time, and some marks of 0.4 would have it by chance. A row in each space, written with its first lease, would miss a snapshot from before that lease.

**Test.** `TestADeviceWithAPartSendsItsEditAgainAfterEveryDiskIsPutBack` in `internal/node` fails on release 0.4. `TestAMarkWithNoTimeIsStillGoodAfterTheUpgrade` in `internal/shard/scope` covers the upgrade, and the law of scopes plays both forms.
In one rolling upgrade of three real nodes from 0.4, with a device that kept writing and one that stayed away, neither was made to start over.

**Cost.** A returning device with a part has its cursor's time read, as a whole one has. A mark's digest has 32 bits in place of 52, as it always had on one node. A loss is still missed if the change that takes the cursor's place is made before the upgrade, or within an hour after it.

**Review.** An independent test, by a model, played six random histories of devices with parts on three nodes, with about 2,500 edits, and with kills, pauses, splits, erasures and changes of rules. Every copy was right, and no node counted a cursor as lost. The test of the upgrade failed under each of three mutants. Skewed clocks, and the hour after a real upgrade, were not played.
