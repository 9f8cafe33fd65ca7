# Replicas decide the first edit after an unsafe recovery in different ways

**How it showed.** In the review of [restore points at a recovery](create-after-a-recovery-changes-a-namesake.md). Two replicas each applied the new command and an edit in one go. One had the space in memory, and rejected a create as `id_taken`.
The other had just started, and applied it to the earlier record. Their logs and records then differed.

**Cause.** The command left its rows in the batch that was being applied. A space that was loaded for a later entry of that batch was read from the store, which lacked them.

**Fix.** The batch is committed after that command, as it is after the others whose rows a space reads when it is loaded.

**Test.** `TestReplicasAgreeOnARestorePointHoweverTheyApplyTheRecovery` in `internal/shard/space/identity_test.go`.

**Cost.** None worth measuring: one more commit for each node, shard and recovery.

**Review.** Sixty random histories of ten commands mixed creates in two spaces with new and repeated recoveries. Four replicas applied each, one entry by entry and the others in random batches with restarts between them.
Their rows were the same, apart from how the log is cut into rows, which follows the batches. The histories had no moves or erasures.
