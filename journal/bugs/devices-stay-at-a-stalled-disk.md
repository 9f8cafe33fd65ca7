# Devices stayed at a node whose disk hung or was completely full

**Found** by two independent tests, by models, of the core and of disks. Release 0.3 has it too.

**How it showed.** A node whose disk hung handed its shards over, but its devices waited for 60 s, until it stopped. A node with a completely full disk could not store the map after a split, and its devices got no verdict until there was room. Both answered pings, and `/readyz` gave 200.

**Cause.** A node sent its devices away only if it heard no leader. Reads of its own replicas, and the storing of a map, wait for the disk with no deadline.

**Fix.** Once a write of the log has waited for five seconds, and another node leads something, the node fails `/readyz` and sends its devices away, as if it were cut off. A node that only reads would never notice, so one that finds a read under way and no write in the last second writes a few bytes.

To run each local read so that it can be abandoned was rejected, since it would cost every read a goroutine, and would not help with the map.

**Test.** `TestANodeWhoseDiskStallsSendsItsClientsElsewhereUntilItAnswers` in `internal/replication/cluster`.

**Cost.** A device that knows only that node is refused meanwhile, although some of its requests could have been relayed. A node that only reads syncs its log every other second at most. A disk whose reads hang while its writes work is not noticed.

**Review.** An independent test of this fix, by a model, hung the disk of a single node, and two and three disks of three, for 15 s under edits and reads. No node stopped, no edit was lost, and the single node stayed ready and kept its tablet. But [no node was ready while all disks stalled](no-node-is-ready-while-all-disks-stall.md), which has been mended.
