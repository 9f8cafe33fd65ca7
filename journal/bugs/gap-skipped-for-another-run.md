# A gap was skipped for a run that had not met it

**How it showed.** It was suspected, and a scripted test shows it. After a restore, a run met a gap and was sent again. The feed brought it,
and the connection dropped before its verdict. The next run then skipped its own gap unasked, so the edits that the restore had lost there
would not be set aside.

**Cause.** The leave to skip belonged to the front of the queue, whichever edit that was.

**Fix.** It belongs to the edit that met the gap. The Go client keeps no acknowledged edits, and so has nothing to learn from a gap.

**Test.** "a gap is skipped only for the run that met it" in `js/client/test/sync.test.ts`.

**Cost.** None.

**Review.** If any run may skip the gap, the test fails.
