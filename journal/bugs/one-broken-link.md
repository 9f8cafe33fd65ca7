# One broken link left shards without verdicts at both its ends

**How it showed.** A and B could each reach C, but not each other. At A, the shards that B led gave no verdict for as long as that lasted, and the other way round. Both stayed ready.

**Cause.** A request was only ever sent straight to the leader.

**Fix.** While the link to a node is down, calls to it go through another member of the group. That includes the search for a leader, and the heartbeats to the directory.

**Test.** `TestOneBrokenLinkLeavesNoShardOutOfReach` in `internal/replication/cluster/stalls_test.go`.

**Cost.** One more method between nodes, and one more hop while a link is down.

**Review.** The test fails if calls are not relayed.
