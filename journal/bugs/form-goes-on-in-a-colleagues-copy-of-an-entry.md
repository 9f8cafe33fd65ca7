# A writer that went on from its own copy of an entry changed a colleague's copy

**Who found it.** An independent test of the fix to [second copies](second-copy-of-an-entry-overwrites-the-first.md), by a model. Only that fix lets a list have two such copies.

**How it showed.** An HTTP writer copied a template's seal into a job, and a colleague added a second. The first then changed its quantity, with the list that it had sent as `base`. That changed the colleague's seal, with no conflict. Its removal deleted the colleague's too.

**Cause.** The template's id in a base was taken to mean the last of the copies, of which there used to be one alive at most.

**Fix.** It means the first copy in the list that the write does not name, which is the rule by which the copy was made. Failing that, it still means the last.

**Test.** `TestAFormThatGoesOnFromItsCopyOfAnEntryLeavesAColleaguesCopyAlone` in [put_back_test.go](../../client/put_back_test.go).

**Cost.** None. A copy's id is still derived from the original's, so two Go or HTTP writers who copy one entry unaware of each other make one entry, with conflicts, as in release 0.4.

**Review.** Another model found that the first copy could be [one that the writer's version filters out](form-goes-on-in-a-filtered-copy-of-an-entry.md), and mended that. If a colleague restores an earlier copy between two saves, the second still goes to that copy, with a conflict. Release 0.4 sent such a change to the template. See [the script](../../lab/open/native/save-of-a-copied-entry-goes-to-an-earlier-copy-that-was-restored.mjs).
