# A writer can divert the edits to a record that has yet to come

**How it showed.** In the review of [the fix for forged creates](forged-create-diverts-edits.md). A writer gives a job the identity of another as an alias, before or after the first leaves. The other then moves in, or is created.
An edit to it that had no `seen` was applied to the first job, in its new space.

**Cause.** That fix refused to list an identity only while a namesake was here. The space still believed its list before it looked at the record that it has.

**Fix.** Before an edit follows a listed identity past a record with the same id, the space reads that record. If it has the identity too, the edit is rejected as `record_missing`, and kept.
The space cannot prefer either, since a writer can also create a namesake with the identity of a record that has left.

**Test.** `TestAForgedAliasDivertsNoEditToANamesakeThatComesLater` in `internal/shard/space/identity_test.go`.

**Cost.** Such an edit takes one more read. A writer who forges an identity can still have the edits with no `seen` to that record rejected.

**Review.** Three ways of naming the identity were tried after a restart, a restore, a delete, a move of the second job, and a return of either. The edit reached the right job or was rejected.
But the fix needs a namesake that is here. If both have left, and the forged one left last, [the edit is still diverted](forged-identity-of-the-last-to-leave.md).
