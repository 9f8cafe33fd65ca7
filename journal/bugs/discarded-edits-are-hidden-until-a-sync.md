# A browser that was over its quota can hide its own applied edits until it syncs

**How it showed.** It is the price of [the fix that lets such a browser sync again](download-rewrites-a-full-queue.md). The app is closed after the SDK has deleted its applied edits, and before it has stored the records that hold them.
The next launch shows those records without the edits, against P2 and P6, until it has synced. The server has them all.

**Cause.** Over its quota, Chromium commits only transactions that write nothing. So the edits must go before anything can take their place.

**Fix.** None yet. We first tried to keep the edits until one small transaction could replace them, and Chromium still hung in 6 of the first 26 runs, with no way to save an edit again. That is worse.
The SDK deletes them only after a whole connection has found no room, and notes that the records may be old as soon as it can write that.

**Test.** "show at the next launch, although their download has not fitted" in `js/client/test/storage/damage.test.ts`, which is expected to fail.

**Cost.** None.
