# Expiry can grow a log before the restore point of a recovery is noted

**How it showed.** By reading, in the review of [those points](create-after-a-recovery-changes-a-namesake.md). An expiry appends to a space's log, and one that the recovery has lost is due again at once.
The point would then be too late, and a create whose author had read just that far would change the earlier record.

**Cause.** The routing client told a shard of the recovery, but expiry proposes its commands to the cluster directly. The client also read the epoch before it proposed, so a recovery could come between the two.

**Fix.** The cluster's node now tells the shard, before any proposal of its own, and makes both proposals in one epoch. The routing client knows nothing of it.

**Test.** `TestAShardHearsOfARecoveryBeforeAnyProposal` in `internal/replication/cluster/quorum_test.go` shows that a direct proposal is covered. The story with a real expiry has not been played.

**Cost.** None.

**Review.** The story was played on one shard with a real expiry that grew the log. If the shard had heard of the recovery first, the create was rejected as `id_taken`, also after a restart and when the command came a second time.
If it heard only after the expiry, the create was applied, so the bug was real. By reading, every proposal to a shard passes the new check. No proposal was raced against a recovery in a cluster.
