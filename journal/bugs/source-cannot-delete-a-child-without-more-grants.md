# A deleted child keeps its row if the source's role cannot read a table that refers to it

**Who found it.** An independent test of the fixes to the PostgreSQL source, by a model.

**How it showed.** A child is deleted, but its row stays, and is listed with "permission denied". That happens if the role cannot read all of the row's columns, or a table whose foreign key to it cascades or sets a value. It is new since release 0.4.

**The cause.** The source does not delete a row if that would cascade to others, since it could not put those back. It looked for them with a query, which needs `SELECT` on their table.

**The fix** is in `internal/ops/source/cascades.go`. If the role cannot read that table, or row-level security hides a part of it, the source makes the delete between two readings of the session's own count of changed rows there. Any role may read that. If the count has risen, the transaction is rolled back and the row is listed.
The first design was to refuse at the start, and print a `GRANT`. That would have stopped a set-up that release 0.4 ran, and asked for the right to read a ledger.

**The test** is `TestADeleteChangesNoRowThatTheRoleCannotRead`.

**The cost.** Such a delete takes two more statements. One that is undone has fired the other table's triggers, and locked its rows for a moment. With `track_counts = off` the source still needs the grant.
A role that may read only some of the child's own columns still cannot delete its row. That is meant: the row could not be put back whole when its record is restored. The guide says so.

**Review.** A model that had not written this ran its test on PostgreSQL 14 too, where it passes. For a table that the role can read, it found [a race with the office's own commit](source-delete-cascades-to-a-row-that-is-being-committed.md).
