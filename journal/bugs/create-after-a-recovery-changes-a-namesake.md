# After an unsafe recovery, a create changes an earlier record with its id

**How it showed.** While [records were given identities](positions-cannot-tell-namesakes-apart.md). A job leaves, and a device that has seen that creates a second under its id. An unsafe recovery loses the move, and the create is sent again.
It changes the first job, and so do the edits that name the second.

**Cause.** To create a live id is to update it, so that two devices may create one record. The space tells the two cases apart by whether the record was there before the histories parted, and only a restore from a backup noted where that was.

**Fix.** After an unsafe recovery, a node tells a shard of the new epoch before it proposes anything else to it. The first time that the shard hears so, each of its spaces notes a restore point, as if it had come from a backup. The create is then rejected as `id_taken`, and kept.

That made a second point common, and showed that a create from before the second was taken to have seen all of the log. It made a new record, where it should have followed the one that it had raced with. It now goes by how far its author had read, if the last restore has lost none of that.
[A start on an old disk](restore-point-is-missing-or-ambiguous.md) changes no epoch, and is still open.

**Test.** `TestACreateChangesNoRecordThatAnUnsafeRecoveryHasBroughtBack` in `internal/node/override_test.go`. In `internal/shard/space/identity_test.go`, `TestACreateThatIsSentAfterAnUnsafeRecoveryChangesNoEarlierRecordWithItsID` and `TestACreateFollowsTheRecordThatItRacedWithAfterASecondRestore`.

**Cost.** A shard has a new command and a new row. The command writes a row for each space, once for each recovery. In a cluster that has ever been recovered, each node's first proposal to each shard takes one more.

**Review.** The command was applied in one batch with an edit, on a replica that had the space in memory and on one that had not. [They differed](replicas-differ-after-a-recovery.md). [Expiry went round it](expiry-comes-before-a-restore-point.md) too. Both are fixed.
By reading, it cannot stop a shard: a fault in it is barred like any other, and the node then goes on. But a space that is frozen for a split at the time got no point in either shard, [which has since been fixed](split-space-misses-a-restore-point.md).
