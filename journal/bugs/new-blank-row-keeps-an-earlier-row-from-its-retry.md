# A new blank row kept an earlier row from being retried

**Found by** an independent test of the fixes.

**How it showed.** With a read-only token a user added a blank row and filled it, and then did so with another. Only the second arrived once access returned.

**Cause.** Commit `5c7bbffa` compares items as they were created, so two blank rows count as one that was entered again.

**Fix.** None was tried. That commit stays, since the row is kept and listed, and the doubling that it ended was silent.

**Test.** None.
