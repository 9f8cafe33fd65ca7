# A create below another parent overwrites a returned record, and nobody is told

**How it showed.** In the review of [the fix that caused it](create-below-a-returned-parent-conflicts-with-its-author.md). Ana writes a reading of a job, and sees the job move away. Offline, she makes a new job and a new reading with the same ids. The first job comes back, and her create replaces her note in the first reading, with no conflict. So it does if she puts the new reading below a different job that has also left and come back. Both were conflicts before that fix.

**Cause.** `isBelowReturned` takes a parent with no identity to mean that the author had made no other. But both clients leave out every parent's identity from an edit that has a `seen`. Nor does it check that the returned record is below that parent.

**Fix.** None yet. Without `isBelowReturned`, both cases are conflicts, but the needless conflict which that prevents comes back.

**Test.** `TestACreateBelowAnotherParentIsAConflictWithARecordThatHasComeBack` in `internal/shard/space/known_test.go` is expected to fail.

**Cost.** None.
