# Neither `cluster destroyed` nor `cluster abandon` restarts a cluster that was moving a replica

**Found by** an independent test of the operator's tools.

**How it showed.** Four nodes in three zones lost power while `cluster remove` moved replicas within one zone. Another zone's node never returned. Every shard waited for it, even after both commands.

**Cause.** While a zone has most of some group's replicas, its nodes [wait at a start for the other zones' seeds](old-copies-that-know-their-seeds.md), which may have a newer map. Both ends of a move count towards that. The operator's word excused a node from the fence, and not from this wait.

**Fix.** A seed that an operator has called destroyed or abandoned is no longer waited for, since it has no map to give. We left the count as it is. It errs towards waiting, and the map does not say whether a zone was crowded before a move began.

**Test.** `TestNoShardWaitsForASeedThatAnOperatorSaysIsGone` in `internal/replication/cluster`.

**Cost.** None. After such a loss of power, shards with no replica on the lost seed still wait for the operator's word too.
