# An older backup's restore set aside an edit that a newer one had kept

**Found by** an independent test of the fixes. The fix that keeps damage aside across an older backup had caused it.

**How it showed.** An edit followed its job to a busier space between two backups. The newer was restored with `--set-aside`, and then the older. The edit was rejected as `restored`, and kept.

**Cause.** By reading, `SetAside.mayHave` compares a position in the new space with the head of the old.

**Fix.** None yet, and none was tried. The earlier fix stays, since without it damage returned in silence.

**Test.** None yet.

**Cost.** None.
