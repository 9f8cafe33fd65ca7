# An import of rows with no ids reads their whole collection

**Who found it.** The model that fixed imports noted the read, and an independent test, by another model, measured it. It is new since release 0.4.

**How it showed.** To add one row with no id to 100,000 records took 3.4 s, against 0.1 s in release 0.4. Each was measured twice, on a busy machine.

**The cause.** A new row may be the twin of a stored record, as when a heading has changed. An id that release 0.5 makes begins with a mark of its row's values, but an older one may not, so the import read every record to work out its mark.

**The fix.** For a file of up to 1,000 rows, the import sends their marks, and the node answers with the stored ids that begin with them. The node also says whether every made id there has its mark. See `findMarked` in `internal/shard/reads/imported.go`. That is still a pass over the table, but no record goes through its lenses or over the network.

**The test** is `TestNewRowsWithNoIDsFindTheirTwinsWithoutReadingTheCollection` in `internal/ops/cli`. `lab/bench/import.sh` times it.

**What is left.** The whole collection is still read for a longer file, beside a node of 0.4, and if some record with a made id has no cell from its creation by release 0.5 at the import's version.

**Speed.** These are seconds from `lab/bench/import.sh` for 50,000 rows, in alternating runs on a machine that was many times overloaded. They show only that one row no longer takes seconds.

| | First import | The same file | Every row changed | One more row with no id |
|---|---|---|---|---|
| Release 0.4 | 5.7, 3.6 | 4.6, 3.6 | 8.9, 9.9 | 0.13, 0.09 |
| With this fix | 5.8, 7.7 | 4.8, 6.2 | 9.4, 13.8 | 0.23, 0.36 |

[A script](../../lab/open/admitted/import-of-rows-with-no-ids-reads-the-whole-collection.mjs) shows what is left for a longer file. Beside 20,000 records, the node sends 34 KB for an import of 1,000 rows, and 1.9 MB for one of 1,001.
