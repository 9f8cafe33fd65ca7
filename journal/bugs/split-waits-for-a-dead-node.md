# A split that was placed on a dead or full node never ended

**How it showed.** The new shard waited for that node for good. Backups, migrations and other splits waited with it.

**Cause.** The nodes were chosen from a list that is up to 3 s old, and that ignored full disks. The new replicas then had to hear from each other, and placement repairs only shards that have a leader.

**Fix.** The nodes are asked how they are, and the map names their processes. A replica in that very process has no past, so it begins the new log by itself, as a founder does. Two of three then elect a leader, and the third is demoted and replaced like any other.

**Test.** `TestASplitIsPlacedOnlyOnNodesThatAnswerAndHaveRoom` and `TestASplitBeginsAlthoughANodeDiesJustAfterItIsChosen` in `internal/replication/cluster/stalls_test.go`.

**Cost.** Beginning a split calls every node, and waits up to 2 s for one that is silent.

**Review.** The first test fails if every node counts as fit, and the second if a new replica does not begin its log by itself.
