# The simulator took a shard for whole a moment before a replica had its vote back

**How it showed.** With seed 2500574, a shard of three stalled for 15 s while one node's log was stuck.

**Cause.** The ordeal is meant to begin on a whole cluster. A replica's status listed a member that was halfway to its vote among the voters, and said that nothing was changing. So the fault came a millisecond before the promotion, and was in fact a second one.

**Fix.** The status says that the members are changing while any is halfway. The simulator therefore asks more of a cluster that has recovered. A shard that loses a voter before another is promoted [still waits](demoted-node-returns.md).

**Test.** Seed 2500574 of `TestRandomFaults` in `lab/sim/sim_test.go`.

**Cost.** None.

**Review.** The simulator's check of a whole cluster is stricter by this: a member that stays halfway now fails a run. An ordeal no longer begins at that moment, but `loseAVoterWhileAnotherIsAway` still strikes at any step of a promotion. A seed is no lasting test of it, so `TestMembersAreChangingWhileOneIsHalfwayToItsVote` was added, and fails without the fix.
