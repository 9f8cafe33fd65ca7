# A full node was never relieved while one of three was down

**Found by** an independent test of the fix to [handovers among full nodes](full-nodes-pass-shards-among-themselves.md), by a model. That fix caused it, and no release has it.

**How it showed.** Of three nodes with a core each, one was killed, and three busy shards happened to have one leader. For all 50 s of the load, that node used 99% of its core and the other 14%. With 12,000 edits a second that happened in both runs, and with 9,000 in one of two. The earlier balancer moved a shard, and so did this one with all three nodes up.

**Cause.** Nothing moves while three quarters of the nodes are overloaded, and that count was rounded down. So one node of two was enough, and two of three.

**Fix.** It is rounded up. A shard then moved in both runs, and with 12,000 edits a second the p99 of an ack was 0.6 s at the end, against 1.1 and 2.3 s. The machine was busy.

**Test.** `TestAnIdleNodeRelievesTheRestOfASmallCluster` in `internal/replication/placement`. Two full nodes beside an idle one showed the bug only there. On real nodes their loads wavered, and a shard moved in the end.

**Cost.** After an overload of three nodes, the wait of up to 30 s now begins when the first has drained, and not the second. [The simulation's figures](../handovers-among-full-nodes.md#review) hardly change.

We played the sweep of overload once at each of two loads, with three nodes on one core. The machine was busy, so the generator was late in three of the four runs, and their rates say little. No run collapsed.

| Edits offered a second | Before: worst 10 s; handovers for load | After |
|---|---|---|
| 32,000 | 11,006; 0 | 11,360; 0 |
| 64,000, with a kill | 7,811; 0 | 13,648; **5,** all late in the drain and to nodes with room |

**Review.** A model that had not written this read it, and its package's tests pass. The new index is in range for any number of nodes, and the change decides only when shards are handed over. It was not played under load.
