# The source's copy and a change to its table waited for each other

**Found by** the new law of the source at rest, in story 42 of its first 60. No release had this bug.

**How it showed.** An `ALTER TABLE` never ended, and nor did the copy.

**The cause.** The copy holds its locks on one connection, and checks the tables on the other. The view `pg_publication_tables` takes a lock on each table, so that check queued behind the `ALTER TABLE`, which waited for the copy. PostgreSQL cannot see a cycle that passes through a client. We had taken the check for a read of the catalog alone.

**The fix.** While the copy has its locks, the check waits for at most 100 ms, and the copy then gives way.

**The test** is the second case of `TestACopyGivesWayToTheDatabasesOwnWork`.

**The cost.** Nothing.
