# A restart cost every restore point, long after a field was erased

**Found by** an independent test of the operator's tools.

**How it showed.** A new space was used, and its node restarted. Despite `--keep 24h`, none of 15 points was left, and none had held an erased value.

**Cause.** By reading, a leader announced the old erasure in the new space only when it next loaded the shard. The follower took that for a new erasure.

**Fix.** [The follower looks only at rewrites and erased files](old-erasure-wipes-the-restore-points.md).

**Test.** `TestAnOldErasureCostsNoLaterRestorePoint` in `internal/ops/backup`.
