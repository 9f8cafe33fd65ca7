# After a restore, an HTTP edit is rejected because another record's id had changed hands

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In a second reading of the grounds for rejection. After a backup, job b moves away and another takes its id. A form then reads job a, and the cluster is restored. The form's save is rejected as `record_missing`, although nothing has ever happened to job a.

**Cause.** It is the cost of [an earlier fix](http-write-to-a-lost-record-reaches-a-namesake.md). A cursor says when some id in the space last changed hands, but not which. The restored space has lost that edit, so any record may be the one.

**Fix.** None yet. We had the read of a single record leave that position out of its cursor, if its own id had never changed hands. The form's save was then applied.
But a cursor stands for a whole space. A writer who read the new job b, then job a, and passed the later cursor with a write to job b, changed the first job b, and nobody was told. That is worse, so we left the rejection.
With the present cursors no fix is possible: the restored space gets the same request whether the lost edit gave away the id a or the id b. A cursor would have to name the ids, or an HTTP edit the identity of its record, as a device's does.

**Test.** The last test in `lab/bugs/valid-edit-is-rejected.test.js` is expected to fail.

**Cost.** None.
