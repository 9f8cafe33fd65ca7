# A delete hides a covered write below a record that a colleague has deleted and restored

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In a review of [a fix for needless conflicts](delete-above-a-deleted-child-conflicts.md), in 6 of 500 stories, with that fix and without it.
Ana's pending edit covered Bo's write to a reading, and he then deleted the reading's visit. She deleted the visit's job, he restored the visit before her delete was logged, and her first edit was rejected.
Her delete hid his write with no conflict, which breaks P12. The write is still stored, and shows again if the job is restored.

**Cause.** `coveredWrites` in `js/client/src/edit/covered.ts` does not look below a deleted record that has no pending edit, and a restore writes no cell that the delete could be seen to have missed.
The Go client's `eachCovered` passes over every record that the server has deleted, so it should also miss a covered write to the visit itself. We read that code, and did not run the case in Go.

**Fix.** None yet. It was found after the last change to the product, and no fix was built. Both clients could look for covered writes in and below deleted records too.

**Test.** "a delete tells him of a covered write below such a record" in `js/client/test/covered.test.ts` is an expected failure.

**Cost.** None.
