# A restarted source deleted the records of a half-reloaded table

**Found by** a check, by a model, of what the project's own documents admitted.

**How it showed.** It stopped at a `TRUNCATE`. Started again with 10 of 100 rows loaded, it deleted 90 records.

**The cause.** New files caused a comparison, which dropped the slot that had the `TRUNCATE`.

**The fix.** A comparison keeps the slot, takes its snapshot from a temporary one, and reads the old one up to there. If the table was unpublished or replaced meanwhile, a missing row stops it too. [Checking the database](../source-checks-the-database.md) has the design.

**The test** is `TestAHalfReloadedTableWaitsForCopyAgain`.

**The cost.** A second slot during a comparison, and one more reading of the backlog.
