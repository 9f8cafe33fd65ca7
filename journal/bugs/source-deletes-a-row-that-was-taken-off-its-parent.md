# The source deletes a row that the database has taken off its parent

**Who found it.** An independent test of the fixes to the PostgreSQL source, by a model. Release 0.4 kept the row.

**How it showed.** The office set a visit's job to null, which the source cannot send, and lists. A technician then deleted that job. The source deleted the visit's row, although the rows of the job's other visits stayed.

**The cause.** The record still had its job, and was hidden with that. `fates.of` looked for the parent that the row names, found none, and took the absence for the child's own delete.

**The fix** is in `internal/ops/source/absence.go`. A hidden child loses its row only along with the row of the parent that it names. Otherwise it is listed as `deleted`.

**The test** is `TestARowThatHasBeenTakenOffItsParentDoesNotGoWithThat`. The fix costs nothing.

**Review.** A model that had not written this read the change, and played the finder's story again on real processes. The row stayed, and was listed. It tried no other story.
