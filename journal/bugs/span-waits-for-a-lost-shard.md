# Pushes across a lost shard stopped backlogs for a healthy one

**Found** by an independent test of the core under faults, by a model. It was new in release 0.4.

**How it showed.** Twenty tablets returned with edits that went to and fro between a healthy shard and one with no quorum. Other tablets, whose edits were for the healthy shard alone, waited from 19 s to over 45 s.

**Cause.** A push takes one of two places at the shard of its first run. `sendSpan` then waited in that place for the lost shard, for the whole 10 s of its turn, and decided nothing. So each retry did the same.

**Fix.** Before anything is staged, every shard of the span must answer within a tenth of the turn. Only the arbiter's was asked before, with no deadline of its own. Otherwise the push goes on stretch by stretch, and so waits in the lost shard's own queue. The node remembers the silence for a second, so those in line do not each pay for it.

**Test.** `TestNoSpaceIsStagedWhileAShardOfThePushIsSilent` in `internal/shard/routing`.

**Cost.** A span makes one read of each of its shards, at the same time, where it made one in all. That has not been measured. A shard that is lost between that read and its share still holds the place for one turn.

**Review.** An independent test of this fix, by a model, ran three runs of load with moves, backlogs and faults on three nodes (26,591 edits), with 392 rulings, and traced [none of their failures](late-edits-are-located-all-at-once.md) to a span. But an arbiter whose three disks are nearly full still answers the question, and then can neither commit nor rule. The staged space of a shard with room then took no edit for over 20 s, as in release 0.4. That is open.
