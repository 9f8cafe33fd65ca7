# A file whose reference the SDK of 0.4 copied to another space never arrives

**Who found it.** The model that designed [the proofs of files](../kept-references.md), as a cost of that design. It is new since release 0.4.

**How it shows.** Offline, with the SDK of 0.4, Ana copies the reference of a drawing that she has never opened to a job in another space. The drawing's own job leaves her part before she syncs. Her edit is applied, but her upload fails, and the file never reaches that space. See [the script](../../lab/open/scopes/file-that-the-sdk-of-04-copied-offline-never-arrives.mjs).

**The cause.** She may fetch the file only by a cursor at which one of her records named it, and that SDK sends none.

**Why it is open.** To let former holders fetch without one would reopen [the leak](part-fetches-any-file-by-its-hash.md) that the proofs closed. Today's SDK sends the cursor.
