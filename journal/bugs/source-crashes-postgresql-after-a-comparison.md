# The source crashes PostgreSQL when it streams rows from before a column's type was changed

**Who found it.** The source's own law, in one of the first 16 new stories that a model ran after [its fix to comparisons](source-stalls-after-a-table-is-rewritten.md). No release had it.

**How it showed.** The WAL sender of PostgreSQL 18 died of a segmentation fault just after `START_REPLICATION`, and the server restarted.

**The cause.** Since that fix, the stream goes on from before a comparison, and so brings rows that have a table's former columns. It ran on the connection that had just read the tables.
It seems that a WAL sender keeps the description of a table which it has cached, and decodes earlier rows by that. A number was then read as the length of a text. That is inferred from the fault and from the fix, and was not traced in PostgreSQL's code.

**The fix.** The source streams on a new connection after each copy. See `renewStream` in `internal/ops/source/source.go`.

**The test** is `TestTheStreamReadsRowsFromBeforeAComparisonByTheirOwnColumns`, which crashed its server without the fix.

**The cost** is one connection for each copy.

**Review.** A model that had not written this changed columns between numbers and text under load, on PostgreSQL 14.23 and 18.7, and neither crashed. On 14.23, 92 of the package's 99 tests pass. Five of the others use SQL of a later release or expect it, one expects a generated column to be published, and one expects the last check of a copy to wait for a lock, which it does not there.
