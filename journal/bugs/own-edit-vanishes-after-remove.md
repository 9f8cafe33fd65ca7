# After a sign-out, the next user's acknowledged edits vanished

**How it showed.** After `signOut({ remove: true })`, Bo saw none of his 8 acknowledged jobs until the download had ended.

**Cause.** The sign-out removed a space that was still followed, and an applied edit leaves the queue at once if its space is not
kept.

**Fix.** A verdict first makes sure that its space is kept, if any tab wants it.

**Test.** "after a sign-out has removed a space…" in `js/client/test/consistency.test.ts`.

**Cost.** None.

**Review.** If a verdict does not keep its space, the test finds that the edit has vanished.
