# The loss of one zone's disks loses acknowledged edits, if another zone has been down for 30 s

**Found by** an independent test of replication.

**How it showed.** Six nodes were in three zones. Zone c was down for longer than `--dead-after`, and the cluster settled with two replicas of each shard in zone a or in zone b. When zone a's disks were lost, half of the shards waited for `cluster abandon`. Edits that zone a had acknowledged alone were gone.

**Cause.** The planner rebuilt a dead replica in the least crowded zone that was up, even if that gave the zone a quorum.

There was a second way to the same end, which we found by reasoning and then showed in the simulator. While a replica moves within its zone, that zone has two of four voters. If another zone went down then, its voter was demoted, and the two were a quorum of the three that were left.

**Fix.** If the nodes that are to stay, up or not, could hold a shard with no majority in one zone, the planner never gives a zone one. A leader makes no change of voters that would turn one zone into a quorum: the replica that is leaving gives up its vote first, and one that arrives during the outage waits for its own. Its node is ready meanwhile.

The other design was a quorum that must span two zones. It would keep a third copy during an outage, but it changes the arithmetic on which the fence's proof rests, and an old node in the same group would not keep to it.

The first version of the fix stopped repairing a shard of five replicas at its first replica that had nowhere to go, although a later one had. The new test caught that.

**Test.** `TestNoZoneIsGivenAQuorumWhileAnotherIsDown` in `internal/replication/placement`, and `TestNoZoneBecomesAQuorumWhileAReplicaMovesWithinIt` in `lab/sim`. The first replaces a test that demanded the bug.

**Cost.** While one zone of three is down, each shard has two copies and needs both, however many nodes the other zones have. No shard can be split then, and `cluster remove` in another zone does not finish.
