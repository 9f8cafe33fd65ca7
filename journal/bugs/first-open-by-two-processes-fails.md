# Two processes that opened a new SQLite file at once could fail

**Found by** an independent test of what the SDK assumes about SQLite.

**How it showed.** `open` failed with "database is locked" in 12 of 60 opens.

**Cause.** SQLite's busy timeout does not cover the change to a write-ahead log.

**Fix.** The set-up is tried again for as long as that timeout.

**Test.** [processes.test.ts](../../js/client/test/processes.test.ts).

**Cost.** None.
