# An upsert into a union drops the changed row of a moved record

**Who found it.** An independent test of the fix to imports into unions, by a model. Release 0.4 has it too.

**How it showed.** A union's record moved to another space, and its row then changed. The import counted it as already there, and wrote nothing.

**Cause.** `seekAbsent` follows the `movedTo` of a failed read, and `compositeRecord` in `internal/shard/reads` never gives one.

**Fix.** The import now finds which source has each row's record, in `internal/ops/importer/union.go`, and asks that source where it has gone. The row goes on as a source and a stored id, and in each space it takes the id under which that record shows.
To have the union's own read give `movedTo` was the first idea. A row would then have changed whichever record had its plain id in the new space.
If several sources have had the id, and one record has moved or been erased, a row with no kind is bad. It could mean either.

**A wrong guess.** The first version let a row's kind choose between two records that were both there. `TestEveryRecipeStoresARowOrReportsIt` showed that the record with the row's id then differed from the row, so that is still a bad row.

**Test.** `TestAUnionsRowFollowsItsOwnRecordToAnotherSpace` in `internal/ops/cli`.

**Cost.** One more request for each source and 1,000 ids, and one for each moved record. It needs nothing new of a node.

**Review.** A model that had not written this played three nights on 527 random records of a union with shared ids, lists, edits and moves, 129 of them through an upgrade from 0.4. No row reached the wrong record, where 0.4 gave 21 wrong results for those 129. A row with a shared id and no kind is bad once either record has moved, even if it is unchanged. It found [one wrong write](unchanged-upsert-overwrites-a-default-in-somebody-elses-record.md), which is not special to unions.
