# `uploaded()` never settled in a second tab

**How it showed.** With only a refused file left, it rejected in the tab that held the connection, and hung in any other.

**Cause.** It read the refusals from the memory of the sending tab.

**Fix.** It clears the stored errors, which has the sending tab try again, and rejects once every upload has a new one.

**Test.** "a tab that does not hold the connection has refused files tried again…" in `js/client/test/files.test.ts`.

**Cost.** None.

**Review.** The test still passed when the stored errors were not cleared. It now also asks that the file is offered again, and fails without
that.
