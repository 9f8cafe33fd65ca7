# The source deletes a row that a filter hides because of another row

**Who found it.** A model that reviewed the fix for undone removals, on real processes. Release 0.4 did the same.

**How it showed.** A version showed only the first of the visits that had one remark. A technician gave a visit its twin's remark, and undid that. The database then changed the twin, so the filter hid the visit again, and the source deleted its row.

**The cause.** The source took the record's history for proof that an edit from the field had hidden it. A history is translated beside the other records as they are now, so her undoing looked like a removal.

**The fix** is in `hasLeftByTheField`. If a collection's filter reads other records there is no such proof, so the row stays and is listed as `deleted`.
An exact answer would need the whole space as it was at each edit, which nothing keeps.

**The test** is `TestAFilterThatReadsOtherRecordsRemovesNoRow`.

**The cost.** A row that a technician really has taken past such a filter now waits for an operator. A delete of a record that is on show still removes its row.
