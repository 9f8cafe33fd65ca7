# After a table is rewritten, the source waits for every open transaction

**Who found it.** An independent test of the fixes to the PostgreSQL source, by a model.

**How it showed.** A table is rewritten, as by `VACUUM FULL`. The source then syncs nothing, in either direction, until every open transaction that has written on that server has ended. Release 0.4 went on.

**The cause.** A rewritten table is now [compared again](../source-compares-when-in-doubt.md). For that, `takeSnapshot` in `internal/ops/source/slot.go` makes a temporary slot, which waits for those transactions.

**The fix** is in `internal/ops/source/snapshot.go`. The comparison takes an ordinary snapshot, which waits for nobody, and stores which transactions that has seen. The stream goes on from where it was, and skips those.

| Option | Outcome, by reasoning |
|---|---|
| Make the slot on a third connection, and go on following meanwhile | This was the first design. A rewrite can change every value, as `USING minutes * 60` does, so write-back could overwrite rows that had not been compared. The rewritten values would still wait |
| Lock the tables for a moment, to find a point between their writers | It blocks the database's own work, and waits for a long transaction on those tables |
| **An ordinary snapshot, and a stream that skips what it saw** | Nothing waits |

Two things could make that inexact. An open transaction's earlier rows are left out if the publication has changed since, and have the former labels if an enum has, since neither change waits for a table's writers. Those cases still make a slot.
And the stream brings a commit as soon as it is in the WAL, while its session may wait for a standby and no snapshot shows it. A comparison would then take it back, and the stream would never bring it again. So the source now sends a transaction only once the database shows it.

**What went wrong.** The first version streamed on the connection that had just read the tables, and [crashed PostgreSQL](source-crashes-postgresql-after-a-comparison.md).

**The tests** are `TestAComparisonWaitsForNoOpenTransactionAndCountsEachOnce` and `TestACommitIsSentOnlyOnceTheDatabaseShowsIt`. `TestAComparisonWaitsForTheSlotOfAnEarlierOne` now changes the publication, and `TestARewriteAfterTheSnapshotDeletesNothing` adds an enum, since a rewrite no longer makes the slot that they are about. They demand the same. The second also had to see a wait of 100 ms, and missed it in one of 24 runs on busy cores, so it now goes on if that wait has ended.

**The cost** is one small query for each batch of the stream, and a backlog from before a comparison is read once more.

**Review.** A model that had not written this ran six sessions with open and prepared transactions against real processes, on PostgreSQL 14.23 and 18.7, while tables were converted, rewritten and repartitioned, an enum was renamed, and the source was killed. One run began under release 0.4. In 5,806 transactions, 48 copies and 22 kills, every addition counted once, no row was lost, and no server crashed. It added `TestARewriteAfterAnOrdinarySnapshotDeletesNothing`. A real standby was not tried.
