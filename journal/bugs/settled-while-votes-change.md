# `cluster status` said "settled" a moment before a replica had its vote back

**How it showed.** The simulator [made the same mistake](whole-before-the-vote-is-back.md). An operator who stopped another node on that word could leave a shard waiting for it.

**Cause.** A member that is halfway to its vote is listed among the voters, and nodes did not pass on that the members were changing.

**Fix.** A leader says so in its state, and its group is not settled meanwhile.

**Test.** `TestAGroupIsNotSettledWhileItsVotesAreChanging` in `internal/replication/cluster/status_test.go`.

**Cost.** One more field in a heartbeat.

**Review.** The test fails if a change of votes is ignored.
