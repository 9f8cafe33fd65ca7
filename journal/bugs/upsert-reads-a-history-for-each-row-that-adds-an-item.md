# An upsert reads a history for each row that adds an item

**Who found it.** An independent test of the fix to erased items in imports, by a model. Release 0.4 does not have it.

**How it showed.** A file that added a tag to each of 2,500 records took 20.7 s, where release 0.4 took 6.7 s. These figures are from single runs on a busy machine.

**Cause.** To learn where its record had been, each such row read a page of that record's history.

**What failed.** We blamed the scan of the log from the record's birth, and began each history at the log's end. That took 5,000 rows only from 41 s to 32 s. The time grew with the number of requests, and not with its square, as we had guessed.

**Fix.** The answer about bases, which is asked for many rows at once, names the former spaces of the records that have any. The 2,500 rows now take 11.6 s.

**Test.** `TestAnUpsertThatAddsItemsReadsNoHistory` in `internal/ops/cli`.

**Cost.** Such a row still makes one request for each list and space, to ask for erased items. Those could be asked for many rows at once, which was not tried.
