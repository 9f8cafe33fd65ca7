# After a bug in Apply, a shard waited for a node that had long been down

**How it showed.** One node of three was down, and a bug made both others fail on a command. The shard took no edit until that node was back.

**Cause.** Every replica had to agree to refuse the command, since any of them might have applied it.

**Fix.** A learner now applies only what its leader has applied, and [learns of refusals](old-disk-applies-refused-command.md) on the way. So only the replicas that had a vote need agree, and a node loses its vote after 2.5 s of silence. A leader removes a member only once it has applied that member's demotion, so that none leaves while it is needed. `cluster abandon` now ends the wait for a voter that is gone.

None yet for a voter that fails less than 2.5 s before the command, or while the others are deciding. Excusing learners was the attempt, and cannot be stretched to it. Take a leader that applies the command, perhaps on a fixed release, acknowledges it and dies, and one that fails on it and dies. The others see the same, and to refuse would lose an acknowledged edit in the first run. Only a second durable round of replication, before every verdict and every read, could tell the two apart.

**Test.** `TestAReplicaThatHasLostItsVoteNeitherHoldsUpARefusalNorTriesTheCommand` and `TestAnOperatorCanEndTheWaitForAReplicaThatIsGone` in `internal/node/fault_test.go`, and the story `lab/sim/testdata/refusal.txt`. `TestACommandIsRefusedAlthoughAVoterHasJustDied` in `lab/sim/known_test.go` is expected to fail.

**Cost.** A learner applies each entry up to 100 ms later. There is one new call between nodes.
