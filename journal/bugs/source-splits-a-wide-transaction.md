# A transaction across many spaces was split in each

**Found by** an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** 500 rows in each of 20 spaces arrived as two edits in each.

**The cause.** The stream cut any transaction after 8,192 rows in all.

**The fix.** It now cuts after 131,072 rows or 64 MB, and the guide says so. Some bound is needed unless transactions are spooled to disk, since the last row may be for any space. That was not built.

**The test** is `TestATransactionAcrossManySpacesIsOneEditInEach`.

**The cost.** A very long transaction takes more memory, and is planned in larger pieces. `TestAStopInACopyOrALongTransactionDoublesNothing` has more rows so that it is still cut, and `TestARefusalOutdatesTheBatchThatWasPlannedMeanwhile` has two transactions so that it still makes two batches.

[A script](../../lab/open/user/very-wide-transaction-reaches-devices-in-pieces.mjs) shows what is left: with 132,000 rows between two changes to one crew's jobs, its tablet sees the first without the second.
