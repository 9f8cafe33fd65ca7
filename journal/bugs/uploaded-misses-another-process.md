# `files.uploaded()` resolved although another process had queued a file

**Found by** an independent test of the clients, as a lead.

**How it showed.** A screen queued a photo and closed. A background task's `uploaded()` resolved at once, with the photo unsent.

**Cause.** It asked the rows in memory, which follow another process only after a moment.

**Fix.** It reads the store's changes first, as `synced()` does.

**Test.** `js/client/test/files.test.ts` has the story, and fails without the fix.

**Cost.** None.
