# After a bug in Apply, a shard waited for a voter that had never had the command

**How it showed.** A node died, and within 2.5 s a bug made both others fail on a command. The shard took no edit until that node was back. If a voter needed a copy of the shard instead, the wait never ended, although every node was up.

**Cause.** The others could not tell whether the dead voter had applied the command. A voter with no state could not try it, and was sent no copy while they waited.

**Fix.** A leader tells a follower that an entry is committed only once that follower has acknowledged it. So it knows how much a member can have applied, and records that when it takes the member's vote. Later commands do not wait for that member. A voter that needs a copy, and cannot have applied the command, abstains. `internal/replication/replica/refusal.go` has the argument.

**Test.** The story `lab/sim/testdata/refusal.txt`, `internal/replication/replica/refusal_test.go`, and `TestAVoterThatWaitsForACopyDoesNotHoldUpARefusal` in `internal/node/fault_test.go`. From seed 4,000,000 on, the simulator checks that no command is refused without a replica that has tried it.

**Cost.** A follower that is slower than the quorum applies each entry up to one round trip later. Raft's messages have one more number, and the log entry of a demotion has two.

**Review.** The unit test fails if a demoted member is told more, and the test on three nodes fails if no voter abstains. Each way in which a replica can learn of a commit was followed: entries, pulses, copies and a new leader. The limit [was lost when the leader trimmed its log](demoted-voter-told-after-a-trim.md).
