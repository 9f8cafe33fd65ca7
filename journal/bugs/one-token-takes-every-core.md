# One token took every core

**Found by** an independent test at the documented limits.

**How it showed.** A token sent a costly merge to each of 40 groups, and hung up. A node with two cores went on computing on both, and another group's ack p99 passed 250 ms.

**Cause.** A subject had a turn at each shard, and its work was charged only by a caller that was still there to get the answer.

**Fix.** The leader keeps accounts of its own. It decides a subject's large pushes one at a time across all its shards, and charges as the computing ends. One turn for all shards at the gateway was not built, since a shard with no quorum would then hold up the others. The merge itself is [no longer costly](two-cuts-of-a-long-text-freeze-the-space.md), so the script would pass without this.

**Test.** [heavy_test.go](../../internal/shard/decide/heavy_test.go).

**Cost.** One subject's large pushes use one core of each leader. A small edit that is costly, such as one over HTTP to a row of a long array, is still charged only by its caller.
