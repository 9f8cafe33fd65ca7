# A closed job's photos were replaced by moving them through an open job

**Found by** an independent test of what the documents admit.

**How it showed.** A rule forbade creating or deleting the photos of a closed job. Ana gave its photo to an open job, and gave it another from there. Every edit was applied.

**Cause.** `judgeRelink` took a move between two live parents for an update only.

**Fix.** The item is also deleted from the one list and created in the other. A child in a collection of its own had the same hole. It stays in its collection, so there only the rules that read `parent` see a delete and a create.

**Test.** `TestOneChangeGetsOneVerdictInEveryVersionAndSpelling` in [spellings_test.go](../../model/story/storytest/rulecases/spellings_test.go), and a story in [the vectors](../../spec/vectors/rules.yaml), which both languages play.

**Cost.** Whoever moves an item now needs the rights to delete and to create it. One vector had allowed a move to somebody with neither, and was changed.
