# The backlog of a healthy space waited for a dead shard

**Found by** an independent test of the core under faults.

**How it showed.** One shard lost its quorum, and eight tablets had 40 edits each to jobs that had moved there. Another customer's 40 edits, to a space with no moves, took 8 to 70 s instead of 40 ms. Release 0.2 took 81 s.

**Cause.** [The late backlogs held the places of their old shard](backlogs-to-moved-jobs-hold-up-other-groups.md).

**Fix.** They now wait in a lane of their own.

**Test.** `TestBacklogsPassThoseThatWaitForAnotherSpace` in `internal/edge/gateway`.
