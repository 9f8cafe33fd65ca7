# Connected devices took up to 50 s to follow a shard

**Found by** the runs on 30 and 60 nodes.

**How it showed.** After a full node had handed a shard over, it went on forwarding that shard's connected devices for 10 to 50 s.

**Cause.** A node that is pressed, or in a storm, sends away 20 devices a second for each core, and not 60. But a node that has given up a shard for want of CPU is always pressed, and the taker was chosen for having room.

**Fix.** The devices of such a shard go at the full pace. By arithmetic, a national shard's 2,340 devices then fit into the 10 s over which their moves are spread anyway, where they took 17 s. That has not been measured.

**Test.** `TestAPressedNodeDoesNotHoldBackTheDevicesOfAShardThatItHasHadToGiveUp` in `internal/edge/gateway`.

**Cost.** The taker spends up to 6% of its CPU on their handshakes, in place of 2%, for a third of the time.

**Review.** A second model read the change. The two allowances together never exceed the full pace, and the changed tests are as strict as they were, and passed 24 times on three crowded cores. The manual still gave the slower pace for these devices, and now does not. The pace was not measured on real nodes.
