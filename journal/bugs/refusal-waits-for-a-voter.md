# After a bug in Apply, a shard waits if a voter fails just after it has stored the command

**How it showed.** A bug made two replicas fail on a command. The third had stored it, and died before it had said what it made of it. The shard took no edit. It also waits if that voter restarts or loses its data in that moment, or if a voter is down and the leader changes before it is demoted.

**Cause.** That node may have applied the command and acknowledged it.

**Fix.** None yet. The attempts were to do without [the replicas that have no vote](refusal-waits-for-every-replica.md), and without [the voters that cannot have applied the command](refusal-waits-for-a-voter-that-knows-nothing.md). Both work, and neither can be stretched further. Take a leader that applies the command, perhaps on a fixed release, acknowledges it and dies, and one that fails on it and dies. The others see the same in both runs, and to refuse would lose an acknowledged edit in the first. So no fix is possible while a follower acknowledges an entry before it has tried the command. Two other designs could tell the runs apart: a second durable round before every verdict and every read, or followers that try each command before it is committed, and undo it if it is not. We have built neither. An operator can end the wait with `cluster abandon`, or with a fixed release if [no replica has barred the command](refusal-on-an-old-word.md).

**Test.** `TestACommandIsRefusedAlthoughAVoterDiesJustAfterItHasStoredIt` in `lab/sim/known_test.go` was expected to fail. The last section says what has replaced it.

**Cost.** None.

**Review.** The argument was read, and holds only for a voter that has stored the command. The cases that this entry first described, a voter that had died beforehand and one that had lost its data, [could be fixed](refusal-waits-for-a-voter-that-knows-nothing.md). The same argument showed that [a replay could refuse an acknowledged command](replay-refuses-an-acknowledged-command.md).
A second reader found the argument sound, but its conclusion too wide: it had said that no fix is possible in one round. It rules out only this way of replicating, so the bug is open because of what a fix would take, and not because there can be none.

**On the second core.** Lenses, merges and rules run on the leader, before it proposes anything, so a fault while they run no longer leads here. But every replica still decodes each command, installs its rows and compiles each catalog (`internal/shard/machine`).
A bug in one of those fails on all of them, and the test still fails as before. The leader still applies a command after a majority has stored it, so the argument above holds too.

**That was a mistake.** The test failed because the simulator's stand-in for a shard still asks its fellow replicas before it refuses a command. No shard of the second core does: nothing outside the simulator implements `cluster.Refuser`, and nothing calls `AskDeciders`.
Each replica refuses an invalid command by itself, so there is no voter to wait for. `TestAnInvalidCommandIsRefusedWhileAVoterIsSilent` in `internal/node` shows that on real nodes, and passes with no change to them. It has replaced the simulator's test.

By reading, any other failure while a command is installed stops the node. So a bug that did that on every replica would keep their nodes down until it was fixed, whether or not a voter had died. No such bug is known. The guide had described the first core, and now says this.
