# The source deletes a filtered row for a removal that has been undone

**Who found it.** An independent test of [the fix for rows that a filter hides](source-deletes-rows-that-a-filter-hides.md), by a model. Release 0.4 kept the row.

**How it showed.** While the source was stopped, a technician deleted a visit and undid that. The office then voided the visit, so that a filter hid it. The source deleted its row.

**The cause.** The lead said that an edit from the field had once removed the record, and the record was now behind a filter. The source took the one for the cause of the other.

**The fix** is `hasLeftByTheField` in `internal/ops/source/absence.go`. It reads the record's history, and removes the row only if the last edit by which the record left the version was not the source's own.
The first attempt let a later restore cancel the removal in the lead. It passed the test, but the two edits can reach write-back in different rounds, and the first round would still have deleted the row.

**The test** is `TestARemovalThatHasBeenUndoneRemovesNoRowPastAFilter`.

**The cost.** The history is read once for each child that an edit takes past a filter. If it no longer has that edit, the row stays, and is listed.

**Review.** A model that had not written this played six stories on real processes, with filters that read other records. Five kept the row, of which release 0.4 lost it in at least two. One still deletes it, as 0.4 does: the field hides a visit behind its twin and undoes that, and the database then changes the twin. A history is translated beside the other records as they are now, so the undoing looks like the last removal. [That is now mended too](source-deletes-a-row-that-another-row-has-hidden.md).
