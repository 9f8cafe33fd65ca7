# The source counts additions twice in a sum's column that is dropped and added again

**Who found it.** An independent test of the fix for a sum's new column, by a model.

**How it showed.** A job had 10 minutes when their column was dropped. A technician booked 90, and the column was added again with the record's 100. Both sides then had 190, and nobody was told.

**The cause.** The shadow kept the figure of the dropped column, so the new column's first figure was sent as a difference from that. And if the source did not run between the drop and the addition, it did not even take the column for new.

**The fix** is in `internal/ops/source/new_sums.go`. The source stores each sum's column by its number, which PostgreSQL never uses again. The copy that follows a new column forgets the former figure, so the first one in the new column is a count, as in any new column. It replaces the record's, with a conflict if they differ.
A row that has just its former figure goes on from that. Otherwise the usual way to change a column's type, by adding, copying, dropping and renaming, would replace all additions that had not been written back.

**The test** is `TestASumsColumnThatIsAddedAgainCountsNothingTwice`.

**The cost.** If the office changes a figure between such a swap and the source's copy, or while that copy is cut short and begun again, its figure replaces the record's with a conflict, where a difference would have been right.
A table that is replaced whole, as by a dump and a reload, goes on from its former figures. So does a column that was replaced before the first start of release 0.5, if no copy came between.

**Review.** A model that had not written this swapped a sum's column for a copy under load. The cost above is common then: 114 of 120 totals lacked additions, which were left in 305 conflicts. Release 0.4 counts both sides' in such a swap. [That has since been mended](swapped-sum-column-sets-aside-additions.md).
