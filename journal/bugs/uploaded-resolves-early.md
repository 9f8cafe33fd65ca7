# `files.uploaded()` resolved with nothing uploaded

**How it showed.** With no server at all, it resolved as soon as the app set a new token function or signed out.

**Cause.** It looked at the uploads of the present user, who is nobody at those moments. It also missed an edit that was not saved
yet.

**Fix.** It remembers who called it, waits for a new token to name its user, and first waits for unsaved edits.

**Test.** "uploaded waits for the files of whoever called it…" in `js/client/test/files.test.ts`.

**Cost.** None.

**Review.** The test fails if the call does not first wait for unsaved edits, and also if it counts the uploads of whoever is signed in now.
