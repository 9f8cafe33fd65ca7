# One late edit to an erased record cost every restore point

**Found by** an independent test of the operator's tools.

**How it showed.** A record had been erased before the continuous backup began. A late edit added a photo to it, and was rejected. The follower then removed all its points.

**Cause.** By reading, the server marked the rejected child as erased, and the follower took that for a new erasure.

**Fix.** [The follower looks only at rewrites and erased files](old-erasure-wipes-the-restore-points.md).

**Test.** `TestAnOldErasureCostsNoLaterRestorePoint` in `internal/ops/backup`.
