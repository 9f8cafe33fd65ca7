# A founder that had yet to catch up let the other founders begin a second history

**How it showed.** On an overloaded machine, `TestFoundersThatArePutBackWaitForASeedThatHadNoReplicaYet` once read a shard that lacked all three acknowledged writes. The test was right, and is unchanged. It did not fail again in 300 runs, 30 at a time on four cores, so the cause was found by reading the fence. No log of the failed run exists to prove that it took this path.

**Cause.** A group is founded on A, B and C, and moves to A, D and E. The first three disks are put back, and wait for D and E, [as they should](old-copies-that-know-their-seeds.md). A hears those first, gets the newer map, and passes its fence with a floor that its log has yet to reach. Nobody calls B and C, since the map has retired them. Two things could then go wrong, and release 0.3 has both.

1. A told B and C that it was running. So they were no longer starting cold, and stopped waiting for the seeds. A's log still named only the founders, so they asked nobody else, elected a leader and served the old data.
2. A went on asking for reports, to lower its floor. Once it ran, it no longer needed the voters in its map. If B and C answered two rounds before D or E did, it dropped its floor altogether.

**Fix.** A group counts as cold until a member has both passed its fence and reached its floor, and that holds for the rounds that lower a floor too. A member that the map has retired also gets no report, so B and C cannot start once A knows better, whatever their seeds are.

**Options.** A replica below its floor could have said that it is not running, but the sealing of logs before a decree depends on that word. It could have said that it is listening, but then the member with the best log would wait for it for ever. The report now has a flag of its own. That travels in the bit for listening, which a running replica never set and which release 0.3 then disregards, so the format is the same. A node of 0.3 keeps the bug until it is upgraded.

**Wrong guesses.** The first suspects were the moment between storing a map and giving it to the replicas, and a seed that counts as heard although its map was not adopted. Neither explained how two old replicas could elect a leader after so short a gap.

**Tests.** `TestAFounderThatHasYetToCatchUpDoesNotLetTheOthersStart` in `internal/replication/cluster/history_test.go` lets only A hear D and E. It failed in 15 of 20 runs before the fix, with the same words as the first failure, and in none of 150 after it. `internal/replication/replica/fence_test.go` has a test for each of the three changes, and each failed before them.

**Cost.** A replica that restarts while no other has reached its floor waits as at a cold start: two seconds, or until the seeds have answered.
