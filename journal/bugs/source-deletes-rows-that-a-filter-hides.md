# The source deletes the database's rows that its version filters out

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** The source's version hid parts whose quantity was 0. At the next comparison, such as after `VACUUM FULL`, the source deleted those rows, although nobody in the field had done anything.

**The cause.** It removed the row of any child that had left its version. A row's own values can do that.

**The fix** is in `internal/ops/source/absence.go`. A filtered child loses its row only if the feed has brought somebody else's edit that took it out of the version. Otherwise its row stays, and is listed as `deleted`, with a reason that names the filter.
To evaluate the filter on the row was the other option. The row may lack the columns that the filter reads.

**The test** is `TestOnlyAnEditFromTheFieldRemovesARowPastAFilter`.

**The cost.** If the log has been trimmed before the source reads such an edit, the row is listed and not deleted. Rows that were deleted already are kept whole in the source's shadows, and come back if their records show again.

**Review.** A model that had not written this found that a row was still deleted [after a removal that had been undone](source-deletes-a-filtered-row-for-a-removal-that-was-undone.md). To delete and restore its parent did no harm.
