# The known bugs of imports

| | Bug | Closed | How | Test |
|---|---|---|---|---|
| N1 | A nightly upsert undoes a technician's work, with no conflict | Fixed | A row is compared with [what imports last wrote](../upsert-bases.md). Where there is no base, to replace a value is a conflict | [The law](../../internal/ops/importer/nightly_test.go), [the stories](../../internal/ops/cli/import_shared_test.go), and [expiry and erasure](../../model/resolve/imported_test.go) |
| N2 | An upsert drops a change to a moved record, and a row that changes its space makes a twin | Fixed, and refused | The change follows the record, or the row is bad. A new row is bad if a neighbouring space has its id. That holds for [every import](../upsert-bases.md#twins-in-another-space), where its token may read | [`TestAChangeFollowsItsRecordToAnotherSpace`, and the two after it](../../internal/ops/cli/import_shared_test.go) |
| N3 | An explicit null is stored as the default | Fixed, and refused | A field with a formula stores the null. One with a default cannot hold any, so a row that would write one is bad | [`TestANullIsStoredOrReported`](../../internal/ops/cli/import_shared_test.go) |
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

## A second reading

Another model read these fixes, and played stories of its own. Each finding has a test that was seen to fail without its fix.

| Found | Now | Test |
|---|---|---|
| Any program whose name began with `import-` counted as an import. An unchanged file undid its writes, and two such programs overwrote each other, with no conflict. Release 0.3 had no such rule | Only the exact form of the command's names counts | [`TestAProgramWhoseNameBeginsLikeAnImportsIsAnyOtherWriter`](../../internal/ops/cli/import_shared_test.go) |
| A member that a row only repeated came back after a technician removed it, and her later change to it was overwritten | [The base learns of it](../upsert-bases.md#what-a-row-only-repeats) | [The stories of lists](../../internal/ops/cli/import_lists_test.go), each on three kinds of array and two of list |
| The same held for a removal that a row repeated: the unchanged row then removed what she added again, and a row that had the member again was ignored | The same | The same |
| A row's order replaced a technician's | The row is bad | The same, and `TestEachNightMakesJustTheChangesOfItsRow`, which is random |
| A plain import into one space made a twin | The row is bad | [`TestARowThatChangesItsSpaceMakesNoTwin`](../../internal/ops/cli/import_shared_test.go) |
| A row with a null for a field with a default was bad even if its record had that default, so none of a nightly file's other changes arrived | It is bad only if the null would be written. Otherwise the import says so | [`TestANullIsBadOnlyIfItWouldBeWritten`](../../internal/ops/cli/import_shared_test.go) |

These held, and [now have tests](../../internal/ops/cli/import_bases_test.go): a restore, an amendment, and a technician's edits and deletes in a union, an entity, a filter and a partition. The restore and the amendment are of histories that have not expired.

**Beside release 0.3.** One node of 0.3 and two of 0.4 each led two of six shards, with a retention of 2 s. The command of 0.3 imported a row into 12 spaces, and a technician overwrote it. Each new node was then stopped in turn, so that the old one led more.
The command of 0.4 refused to upsert until the last node was upgraded. Nine bases were then whole. The other three had no values, as happens if the old node expires a history first, and the command reported those rows as changed on both sides. This run has no test in the repository.

**Erasure.** That cluster then erased a record, a field and a field of an array's items. Most of their random values had been overwritten, and were only in bases. A backup had each value before, and none afterwards.

**Formats.** The kept writes need no new number for the ledger or for backups. They are an entry of a kind that 0.3 has, in its encoding, and that release reads no cells of such an entry but to erase them or to keep their files. No earlier release gave that kind a revision, so no stored entry is taken for one.

**Other writers.** Both rules in `model/resolve/field` first ask whether the op is an import's, so with exact names they change nothing for anybody else. The command of 0.3 sends its updates with a cursor. The importer has no fallback left for nodes of 0.2, and `Marked` serves today's nodes.

**Changed tests.** The nightly law and the stories were read, and are as strict as their rules allow. But the stories counted conflicts at version 1, which lists none in a list that it lacks. They now count them at the file's version.
