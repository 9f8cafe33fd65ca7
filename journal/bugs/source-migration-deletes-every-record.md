# A migration of the database made the source delete every record

**Found by** an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** One statement changed a column, so the source began a comparison. The next rewrote the table, which then looked empty to the older snapshot. 100,000 records were deleted.

**The cause.** The table was locked only after the snapshot, and nothing checked that it was still the same.

**The fix.** The copy locks the tables, and checks their files against what they were before the slot was made, and again at its end. [Checking the database](../source-checks-the-database.md) has the design.

**The tests** are `TestARewriteAfterTheSnapshotDeletesNothing` and `TestACopyGivesWayToTheDatabasesOwnWork`.

**The cost.** A copy begins again after any such change, and gives way to one that waits for it.
