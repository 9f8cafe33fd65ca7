# The source inserts a deleted child row again when its parent comes back

**Who found it.** An independent test of the connectors, by a model. In release 0.4 the record came back, and the row did not.

**How it showed.** The field deleted a job, and the office deleted its row and its parts. When the office raised that job again, the old parts were back on both sides, and were not listed.

**The cause.** The cluster refuses to delete a record that is hidden with its parent. [The earlier fix](source-deleted-row-comes-back.md) held such a delete only if the parent had a row, and took any other for done.

**The fix.** The shadow notes that the delete is owed, and it is sent once the record shows. To hold and retry it would have added a rejected edit to the space for ever, for a job that nearly never returns.

**The tests** are in `internal/ops/source/hidden_test.go`.

**The cost.** One read for each such refusal. The child shows for a moment before it is deleted. A delete that an earlier release took for done has left no note.

**Review.** A second model deleted and restored a job from a tablet, over children with `CASCADE`, `SET NULL`, no foreign key or a trigger, written back or not. No row was lost that the database had not deleted itself. If a trigger deletes a child that is not written back, its record is now deleted once the job is restored, with a conflict for the work on it. Release 0.4 left that record with no row.
