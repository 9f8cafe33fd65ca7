# After a table is rewritten, the source waits for every open transaction

**Who found it.** An independent test of the fixes to the PostgreSQL source, by a model.

**How it showed.** A table is rewritten, as by `VACUUM FULL`. The source then syncs nothing, in either direction, until every open transaction that has written on that server has ended. Release 0.4 went on. `lab/open/user/rewritten-table-stalls-the-source-behind-any-open-transaction.mjs` fails, and its control passes.

**The cause** has not been proved by a fix. A rewritten table is now [compared again](../source-compares-when-in-doubt.md). For that, `takeSnapshot` in `internal/ops/source/slot.go` makes a temporary slot, which waits for those transactions.

**It is open,** and no fix has been tried. The design is to make the temporary slot on a third connection, while the source goes on following.
