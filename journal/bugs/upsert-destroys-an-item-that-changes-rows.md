# An upsert destroyed a visit that the file had given to another job

**Found by** an independent test of the connectors.

**How it showed.** The visit was deleted with a technician's note, and the other job got a bare copy under a made-up id. The next run deleted that too.

**Cause.** Each row was compared with its record alone.

**Fix.** Rows that drop an item, or list another record's, wait until the whole source has been read. An item that one drops and another lists is moved. If the row that takes it is refused, it stays where it was. Moving an item as soon as a row lists it was considered, but a file that numbers each row's items from 1 would then take them from other records.

**Test.** `TestAnUpsertMovesAnItemThatChangesRows` in `internal/ops/cli`, which failed without the fix.

**Cost.** Those rows stay in memory until the end.
