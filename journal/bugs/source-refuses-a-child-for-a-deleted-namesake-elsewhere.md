# The source refuses a child's row for a deleted record in another space

**Who found it.** An independent test of [the fix for rows with the id of a deleted record](source-creates-a-deleted-record-out-of-sight.md), by a model. Release 0.4 made the record.

**How it showed.** A visit had been deleted in one space before the source began. A new row with its id, under a job in another space, was listed for good, since "a child cannot leave" its space. So was one under its own job, if that had moved since.

**The cause.** The source notes a deleted record with its space and no parent. It took that space for the new row's, as it would for a row that it had sent there.

**The fix** is in `stepFor`, in `internal/ops/source/plan.go`. Such a row is sent to its parent's space, as a restore. If that has no such record, the rejection corrects the shadow, and the row is created. To create it at once would leave it deleted, unseen, if the record had moved there with its parent.

**The test** is `TestARowIsSentToItsParentsSpaceWhereverADeletedNamesakeWasNoted`. The fix costs one rejected edit for such a row.

**Review.** A model that had not written this played seven such rows on real processes, with parents that were new, had moved, or moved in the same transaction. Six became records with the row's values, sums included, against five in release 0.4. The seventh is listed, as in 0.4: its namesake had moved away with its job, and the row names another job in the first space.
