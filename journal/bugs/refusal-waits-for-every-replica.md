# After a bug in Apply, a shard waited for a node that had long been down

**How it showed.** One node of three was down, and a bug made both others fail on a command. The shard took no edit until that node was back.

**Cause.** Every replica had to agree to refuse the command, since any of them might have applied it.

**Fix.** A learner now applies only what its leader has applied, and [learns of refusals](old-disk-applies-refused-command.md) on the way. So only the replicas that had a vote need agree, and a node loses its vote after 2.5 s of silence. A leader removes a member only once it has applied that member's demotion, so that none leaves while it is needed. `cluster abandon` now ends the wait for a voter that is gone. A voter that dies just after it has stored the command [is still waited for](refusal-waits-for-a-voter.md).

**Test.** `TestAReplicaThatHasLostItsVoteNeitherHoldsUpARefusalNorTriesTheCommand` and `TestAnOperatorCanEndTheWaitForAReplicaThatIsGone` in `internal/node/fault_test.go`, and the story `lab/sim/testdata/refusal.txt`.

**Cost.** A learner applies each entry up to 100 ms later. There is one new call between nodes.

**Review.** The test on real nodes still passes if a learner applies ahead of its leader, since a pulse tells it of the refusal first. The simulator catches that. [Two more waits](refusal-waits-for-a-voter-that-knows-nothing.md) could be ended.
