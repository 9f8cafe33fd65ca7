# A second restore made the source write a backup's values over the database's

**Found by** an independent test of the source's checks and comparisons, by a model.

**How it showed.** A technician closed a job and booked 90 minutes, and both were written back. The cluster was restored, and her tablet brought them back. When the same backup was restored again, the row went from `closed 100` to `open 10`, with nothing listed. So it did if a restore of a newer backup was followed by one of an older, and if the first restore had been under release 0.4. That release left the row alone.

**The cause.** A restore lists the rows that the table `written` has at a later position, and drops those entries. When a value returned, there was nothing to write, so no new entry was made. That was harmless while write-back wrote only what an edit named. The comparison that now follows each restore took the difference for the field's.

**The fix.** When a record has any of a line's values again, its position is stored as if that had been written. Release 0.4 stored none. So the upgrade of a source whose cluster has been restored notes each space's position, and a restore to an earlier one lists every row there that differs.

Two other ways were weighed. To keep the old entries with an endless position fails once a later write replaces one, or the record moves. To give every row an entry at the upgrade would list them all at such a restore, until each had been read.

**The tests** are `TestASecondRestoreTakesNothingFromTheRows` and `TestThePreviousReleasesRowsAreKeptWhenItsBackupIsRestoredAgain`.

**The cost.** One entry for each line that changes. A restore to before such an upgrade reads each space once more before write-back goes on.
