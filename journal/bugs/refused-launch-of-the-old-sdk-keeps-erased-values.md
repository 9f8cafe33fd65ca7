# A tablet keeps erased values after a launch of the SDK of release 0.3

**Who found it.** The finder is not recorded here. The story below is that of its script.

**How it showed.** An app is killed just as it hears of an erasure. It is put back to release 0.3, which refuses the newer store, and is then updated again. After a sync, its file still holds the erased values. The control leaves out the launch of 0.3.

**Cause.** A chunk that an erasure replaces is only marked as dropped, and a sweep deletes it soon after. Release 0.3 makes a sweep that is owed as it loads, before it looks at the store's format. It deleted the marks, but knows nothing of a chunk's pieces or of [the padded table](../erasing-without-vacuum.md), so those stayed with nothing to name them.

**Fix.** The commit that erases also creates a trigger, by which the deletion of a mark deletes its row and its pieces. The sweep of release 0.3 is then a whole one. A sweep of ours drops the trigger with the table that it rewrites.

| Option | Why not |
|---|---|
| Note the owed sweep, or the marks, where 0.3 does not look | Release 0.4 opens the same store, and would then not sweep either |
| Delete pieces whose chunk has gone | An index or an encrypted chunk has no pieces, and would count again once its mark had gone |

**Test.** "a sweep that release 0.3 makes of a later store leaves nothing behind" in `js/client/test/storage/sweeps.test.ts`. The story above, with the real SDK of 0.3, now leaves no copy.

**Cost.** One more statement in a commit that erases. A store to which this happened under release 0.4 is not mended.

**Review.** A model that had not written the trigger read each place that deletes a mark. A commit deletes its marks before it puts its rows, so the trigger cannot take a row that is written anew. It was not tried on other drivers, or on a full disk.

[A script](../../lab/open/scopes/tablet-keeps-erased-values-after-the-sdks-of-04-and-03.mjs) shows the store that release 0.4 wrote, which has no such trigger and still keeps the values.
