# An export lacked a job that moved while it ran

**Found by** an independent test of the connectors.

**How it showed.** The job went from a space that had yet to be read to one that had been. The opposite move gave it twice.

**Cause.** The spaces were read in turn, with no regard for moves.

**Fix.** The export reads the moves from the log of each space that has changed since it began. It passes over a record that it has read elsewhere, and at the end fetches those that no page had. Holding moves back, as a backup does, was considered, but an export can take hours.

**Test.** `TestAnExportHasEachRecordOnceWhileTheyMove` in `internal/edge/api`, which failed without the fix.

**Cost.** An export of all spaces also reads the changes of the spaces that have a move while it runs, and keeps a little memory for each space, page and moved record.
