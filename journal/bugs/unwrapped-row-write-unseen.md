# A write to a field that is made from child rows is acknowledged and never shows

**How it showed.** With the recipe [Child rows become a field](../../docs/reference/cookbook.md#child-rows-become-a-field), an old app added a current posting, Bath. Ana, offline on the new version, set `facility` to Hull, and synced last. Her edit was applied, but her version reads Bath, and nobody has a conflict. Hull is in a second current row. If there was an earlier posting, which the old app ended, Hull has replaced the facility of that past posting.

**Cause.** The device turns a write to the field into an op on the row that it sees as the first, or on a new one. Another row could become the first before the op arrived.

**Fix.** The server now aims such an op (`model/lens/aim.go`). If the first row was created unseen, the write goes to that row, and both sides are told of the conflict. Otherwise the op also makes its own row the first again. That is a conflict if it undoes an unseen change to the row. If an older row had merely moved in front, that row keeps its values and nobody is told. An op is not aimed if its row has gone to another parent, or if its version also shows those rows in another table.

**Test.** `TestAWriteToTheFirstRowShowsThoughAnotherHasBecomeTheFirst` in `internal/shard/space/aim_test.go`.

**Cost.** The server reads the rows for such an edit, unless its author had seen the whole space or an earlier edit of the same push has written the row. The edit then starts a proposal of its own.

**Review.** A second reader tried these on real devices, with and without an earlier row: a backlog that sets, clears and sets again, a retry after the rows had changed, keeping the lost side, and two late writers. Each ended with the last write showing. A late clearing deletes a first row that its author had not seen, with any hidden fields, and that is a conflict. If the edit that made the first row is rejected, the next write to the field is rejected too, and kept. One position [defeated the fix](first-row-has-lowest-position.md), and no longer does.

Since then, a late clearing [spares the new row](late-clearing-deletes-unseen-row.md), and a write after a rejected one [makes the row itself](write-after-rejected-first-row.md).
