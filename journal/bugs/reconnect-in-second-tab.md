# `reconnect()` did nothing in a tab that did not hold the connection

**How it showed.** The old connection stayed, though the app had asked for a new one.

**Cause.** The tab only asked again for the lock.

**Fix.** It takes the connection over.

**Test.** "a tab that does not hold the connection can ask for a new one" in `js/client/test/tabs.test.ts`.

**Cost.** None.

**Review.** If the tab only restarts its own link, the test fails.
