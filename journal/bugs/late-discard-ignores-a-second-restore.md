# A tab that is held up deletes pending edits that a second restore has made necessary again

**How it showed.** In a review of [a similar fault](discarded-edit-is-deleted-again.md). After a restore, a tab over its quota sent 50 edits, which were applied, and was held up as it was about to delete them from the storage.
Another tab connected, heard of a second restore, and was closed before it had any verdict. The first tab then went on, and the next launch had none of the 50. If the second restore had lost them, they were gone, and nothing said so.
The test holds up the storage's `discard`. We have not seen it in a browser, where a suspended page could do the same.

**Cause.** Unlike a commit, `discard` does not check the storage's revision. So it acts on what the tab knew when it decided to delete.

**Fix.** None yet, and none has been tried. The deletion could read the revision in its own transaction, and do nothing if that has changed.

**Test.** "keeps them too if this tab was held up as it was about to delete them" in `js/client/test/sync.test.ts`, which is expected to fail.

**Cost.** None.
