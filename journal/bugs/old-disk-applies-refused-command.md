# A node on an old disk applied a command that the other replicas had refused

**How it showed.** A bug made every replica refuse a command. The bug was fixed, and one node was put back to a disk from before that command. It replayed the log, applied the command, and differed from the others.

**Cause.** Its promise never to apply the command was only on the disk that it had lost.

**Fix.** The latest entry that any replica has barred is passed on in the fence's reports, in the leader's pulses and in each change of members. A replica asks the others before it applies an entry up to there, and takes a copy if it has missed a refusal. `internal/replication/replica/refusal.go` has the argument. A later entry in the log would not have been enough, since a replica can apply the command and answer reads before that entry reaches it.

**Test.** `TestADoubtedCommandIsAppliedOnlyIfItCannotHaveBeenRefused` in `internal/shard/space/fault_test.go`, the story `lab/sim/testdata/refusal.txt`, and the simulator's seeds from 4,000,000.

**Cost.** Reports, pulses and some changes of members have one more position. A replica that has missed a refusal copies the whole shard.

**Review.** The unit test fails if a doubted entry is applied without asking. 3,000 further seeds with commands that cannot be applied passed. A replica could also forget that it had [applied a command](replay-refuses-an-acknowledged-command.md).
