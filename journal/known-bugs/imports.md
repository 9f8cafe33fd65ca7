# The known bugs of imports

| | Bug | Closed | How | Test |
|---|---|---|---|---|
| N1 | A nightly upsert undoes a technician's work, with no conflict | Fixed | A row is compared with [what imports last wrote](../upsert-bases.md). Where there is no base, to replace a value is a conflict | [The law](../../internal/ops/importer/nightly_test.go), [the stories](../../internal/ops/cli/import_shared_test.go), and [expiry and erasure](../../model/resolve/imported_test.go) |
| N2 | An upsert drops a change to a moved record, and a row that changes its space makes a twin | Fixed, and refused | The change follows the record, or the row is bad. A new row is bad if a neighbouring space has its id. A plain import into one named space does not look, [for its cost](../upsert-bases.md#twins-in-another-space) | [`TestAChangeFollowsItsRecordToAnotherSpace`, and the two after it](../../internal/ops/cli/import_shared_test.go) |
| N3 | An explicit null is stored as the default | Fixed, and refused | A field with a formula stores the null. One with a default cannot hold any, so the row is bad | [`TestANullIsStoredOrReported`](../../internal/ops/cli/import_shared_test.go) |
| S20 | `007` is skipped for `7` | Refused | The row is bad until `--twins` says which it is | [`TestARowThatOnlyALossyReadingFindsIsBad`](../../internal/ops/cli/import_shared_test.go) |
| R53 | A row that release 0.2 imported is made again | Fixed for an edited record, and refused for one that has moved or been erased | See below | [`TestARowThatRelease02ImportedIsNotMadeAgainUnasked`](../../internal/ops/cli/import_shared_test.go) |
| Rule 2 | An upsert drops an item with hidden values | A conflict for each item | The shard decides that | [`TestEachItemWithHiddenValuesThatAnUpsertDropsIsAConflict`](../../internal/ops/cli/import_shared_test.go), and the law |

## R53

Release 0.2 made an id from all of a row's cells, with the ignored ones. Once an ignored cell has changed, only the record's values can link it to its row.
For an edited record, its base has those. For an erased one they exist nowhere, since that is what erasure means, and its id is a hash of a cell that the file no longer has.

The plan was to refuse only if 0.2 had ever run the cluster. We found no record of that, and an id does not show which release made it.
So the space counts its made ids that have moved or been erased. If the source does not account for them all, a new row with an ignored column is bad until `--twins` is given.
That is needless where a later release made the ids and the source has dropped their rows.

With `--twins same` the row is imported, and the command says that it may be one of those records. For a moved record the other space still has the values, and the import does not search for them.

## Files as people save them

A CSV file and an NDJSON file were each saved again in other ways, which gave 122 variants. None was misread. Each gave the clean file's records, the change that had been made on purpose, or a bad row or an error.
