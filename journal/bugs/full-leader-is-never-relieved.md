# A full leader was never relieved

**Found by** an independent test of the limits, by a model.

**How it showed.** Three nodes had a core each, and three busy shards happened to have one leader. With 5,000 live edits a second it stayed their leader, while the others had room.

**Cause.** The planner weighed a shard by its Raft commands. Edits share entries, so those said little of its work.

**Fix.** Shards are [weighed by their pushes, and nodes by their CPU](../full-nodes.md), and [one rule](../one-rule-for-leaders.md) moves them. In the tester's script, the shards had two leaders within 25 s of the start.

**Test.** `TestAFullNodeHandsAShardToOneThatHasRoom`, and `TestTheLongerDevicesWaitTheSoonerAShardMoves`.

**Cost.** Each handover makes a shard's devices shake hands again.
