# A create below another parent overwrites a returned record, and nobody is told

**How it showed.** In the review of [the fix that caused it](create-below-a-returned-parent-conflicts-with-its-author.md). Ana writes a reading of a job, and sees the job move away. Offline, she makes a new job and a new reading with the same ids. The first job comes back, and her create replaces her note in the first reading, with no conflict. So it does if she puts the new reading below a different job that has also left and come back. Both were conflicts before that fix.

**Cause.** That fix took a parent with no identity to mean that the author had made no other. But both clients leave out every parent's identity from an edit that has a `seen`. Nor did it check that the returned record was below that parent.

**Fix.** That fix was undone. Both cases are conflicts again, and the needless conflict which it had prevented is back.

**Test.** `TestACreateBelowAnotherParentIsAConflictWithARecordThatHasComeBack` in `internal/shard/space/identity_test.go`, which fails with that fix.

**Cost.** None.
