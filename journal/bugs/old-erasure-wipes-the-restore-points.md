# A continuous backup lost all its restore points, long after an erasure

**Found by** an independent test of the operator's tools.

**How it showed.** A field had been erased before the follower began. A new space was used, a node restarted, and all 15 points went. In a second story one late edit added an item to a record that had long been erased, and did the same.

**Cause.** The follower took any change to a space's state of erasure for a new erasure. That also changes when a new space announces the fields that were erased before it began, and when a rejected child of an erased record is marked.

**Fix.** The follower now looks only at the count of rewrites and at erased files. Neither of those two steps counts as a rewrite, unless it finds a value. A point keeps the mark of release 0.2 as well, so that neither release sees an erasure in the other's points. Making each point record its own unfinished work was considered, and needs a pruning that can remove any point. Leaders look for new spaces every hour, which has no test. One whose log is trimmed sooner still counts as an erasure.

**Test.** `TestAnOldErasureCostsNoLaterRestorePoint` in `internal/ops/backup`.

**Cost.** Each point has a second checksum for each space that has had an erasure.
