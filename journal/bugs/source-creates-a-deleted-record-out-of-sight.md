# A row whose id is that of a deleted record stays out of sight, and is later deleted

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** The database deleted a row, the source was started as new, and the row was inserted again beside another. Its record stayed deleted, and nothing was listed. If it was a child, the next comparison deleted the new row.

**The cause.** The source learned of a deleted record from the rejection of its create. An edit is rejected only if all of its records are deleted, so beside another row the create was applied out of sight.

**The fix** is in `internal/ops/source/absence.go`, and has two parts.

- The source gives each deleted record that has no row the shadow of a deleted row, so a row with its id restores it. It lists those records at a table's first copy and at the upgrade from 0.4, and hears of later ones from the feed.
- If the first copy finds a row whose record is deleted, either may be the newer. That row is listed as `deleted`, and a comparison removes no row that has such a line.

| Option | Outcome, by reasoning |
|---|---|
| Ask which ids are taken before each batch with inserts | It is exact, but costs a request for each space and batch, and one for each taken id |
| Send a restore with every create | It adds an op and a cell to every new record |
| **Keep shadows of the deleted records** | An insert costs what it did, and its transaction stays one edit |

**The tests** are `TestARowRestoresADeletedRecordThatTheSourceHasNeverSeen` and `TestTheFirstCopyListsARowWhoseRecordIsDeleted`.

**The cost** is one more reading of each collection at those copies, and a small shadow for each deleted record. A child that the field deleted while no source had ever followed it now keeps its row, and is listed.
One case is left: a record that was made and deleted in the field within a stretch of the log that the source never read, and whose id the database then uses.
