# Full nodes passed shards among themselves

**Found by** the national storm on 60 nodes, and by the sweep of overload. No release has it.

**How it showed.** About 110 of 256 shards moved each minute, and each new leader read its records afresh. Three overloaded nodes changed leaders with no fault.

**Cause.** A shard's queue follows it, and made each taker look full in turn. A taker could be nearly as full as the giver, and a shard rested for only 4 s.

**Fix.** A shard rests for a minute, a full taker needs a wide margin, and nothing moves in a general overload. [The decision](../handovers-among-full-nodes.md) has the rest.

**Test.** `TestNodesThatAreAllNearlyFullDoNotPassShardsAround` and `TestNoShardMovesAsAnOverloadEndsButOneDoesIfANodeStaysBehind` in `internal/replication/placement`, whose other limits are as strict as before the rule.

**Cost.** In the simulation, hosts that steal 18% have a p99 of 2.2 s where they had 1.6, and 90 s against 65 in an overload. A nearly full cluster still moves about 60 shards a minute, each of them once.

**Review.** A second model found that it holds [on new seeds and on real nodes](../handovers-among-full-nodes.md#review), but that it had caused [a bug in small clusters](full-node-is-never-relieved-while-a-node-is-down.md).
