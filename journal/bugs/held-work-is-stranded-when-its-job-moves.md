# After a restore, held work was never judged again once its job had moved

**Who found it.** An independent test of a day's work, by a model.

**How it showed.** A rule held Cy's edit in the job's old space. The move that made the job hers returned, and her minutes never came back.

**Cause.** Such an edit was woken by returns in its own space, and a move's fields are applied in the new one.

**Fix.** A departure wakes the held edits that name its records. They are tried each second for a minute. After that they are tried at a hundredth of the epoch's age, between 5 s and an hour, since what they need may return in the other space on any day.

**Tests.** `TestHeldWorkFollowsItsJobAndAwaitsItsAssignmentThere` in `internal/ops/backup`, and `TestAHeldEditWhoseRecordHasLeftIsStillTriedLongAfterwards` in `internal/edge/gateway`.

**Cost.** Two commits for each try of such an edit, and one read of each shard at that interval.
