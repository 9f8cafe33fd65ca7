# A tab that is held up deletes pending edits that a second restore has made necessary again

**How it showed.** In a review of [a similar fault](discarded-edit-is-deleted-again.md). After a restore, a tab over its quota sent 50 edits, which were applied, and was held up as it was about to delete them from the storage.
Another tab connected, heard of a second restore, and was closed before it had any verdict. The first tab then went on, and the next launch had none of the 50. If the second restore had lost them, they were gone, and nothing said so.
The test holds up the storage's `discard`. We have not seen it in a browser, where a suspended page could do the same.

**Cause.** Unlike a commit, `discard` does not check the storage's revision. So it acts on what the tab knew when it decided to delete.

**Fix.** `discard` now takes the revision at which the tab decided, and deletes nothing at any other. IndexedDB reads it in the same transaction, since a storage that is over its quota can take no write.
That also covers the acknowledged edits that are kept for a restore, which were shed by the same call. A connection that has been overtaken by a restore no longer offers any edits for deletion.

**Test.** "keeps them too if this tab was held up as it was about to delete them" in `js/client/test/sync.test.ts`, and "discards rows only at the revision that is expected" in `js/client/test/storage/conformance.ts`.

**Cost.** An adapter of an app's own that has `discard` must take and return the revision. In Chromium this one transaction stays open until its page has read the revision, so a page that stops just then holds up the other tabs.

**Review.** The test of IndexedDB fails with the fix undone, and the other fails if the storage ignores the revision. We read both paths in IndexedDB for an empty list of rows, and for an error that comes at the expected revision, and found no fault. No browser was run.
