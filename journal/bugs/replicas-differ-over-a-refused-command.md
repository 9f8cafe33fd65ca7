# Installing the fix for a bug could make replicas differ, and lose acknowledged edits

**How it showed.** Two replicas failed on a command and refused it, while the third, on a fixed release, applied it and could acknowledge it. And a replica
that had refused a command applied it after all when it replayed its log on a fixed release, so that every later edit got another position.

**Cause.** A majority was enough to refuse a command, although one replica is enough to apply it. The refusal was kept only in memory. Replicas did not
compare how much of a batch each had kept.

**Fix.** A refusal is a two-phase commit among all the replicas, learners included. Each waits until all have failed at the same place, stores that it will never
apply the command, and waits until all have stored that. A replica no longer gives itself up because the others are silent.

**Test.** `TestACommandIsRefusedOnlyIfNoReplicaCanEverApplyIt` and `TestAFixedReleaseDoesNotApplyWhatMayHaveBeenRefused` in
`internal/shard/space/fault_test.go`, and `TestNodesThatWaitForAMissingReplicaRefuseNothingAndCanStop` in `internal/node/fault_test.go`.

**Cost.** Availability, and only after a bug in Apply. While a replica is down, the shard stops at such a command until it is back or the bug is fixed. If a replica
needs a copy of the shard, only the fix ends that wait, since the others send none meanwhile. If a replica is lost between the two phases, the fix does not end the wait: the replica must return or leave the shard. Each refusal
flushes the store twice. There is one new row.

**Review.** The tests fail if the second phase, the stored promise, the wait for a silent replica or the comparison of stages is taken out. The promise [was still lost](old-disk-applies-refused-command.md) with a disk that was put back. Replicas that have no vote are [no longer waited for](refusal-waits-for-every-replica.md).
