# After a bug in Apply, a shard waits for a node that has only just died

**How it showed.** A node died, and within 2.5 s a bug made both others fail on a command. The shard took no edit until that node was back. It also waits for a voter that has lost its data, since no copy is sent meanwhile.

**Cause.** That node still had its vote, so it may have applied the command and acknowledged it.

**Fix.** None yet. The attempt was to [do without the replicas that have no vote](refusal-waits-for-every-replica.md). That works, and cannot be stretched to a voter. Take a leader that applies the command, perhaps on a fixed release, acknowledges it and dies, and one that fails on it and dies. The others see the same in both runs, and to refuse would lose an acknowledged edit in the first. Only a second durable round of replication, before every verdict and every read, could tell the two apart. We have not built that. An operator can end the wait with a fixed release, or with `cluster abandon`.

**Test.** `TestACommandIsRefusedAlthoughAVoterHasJustDied` in `lab/sim/known_test.go` is expected to fail.

**Cost.** None.
