# An upsert of release 0.4 conflicted with its own last run

**Found by** an independent test of the fix to [the upsert of release 0.3](upsert-of-0.3-overwrote-work.md), by a model. No release has it.

**How it showed.** The command of 0.4 changed an array's item on one night, and emptied the array on the next. Nobody else had written, yet a node of 0.5 opened a conflict.

**Cause.** A node now doubts the cursor of an earlier release's upsert. An array is then compared with its likely state only if no other writer has touched the record, and each run counted as another writer.

**Fix.** `lowering.past` counts the imports of one subject as one writer, as the resolver does.

**Test.** `TestAnEarlierReleasesUpsertEmptiesAnArrayWithAConflictOnlyOverOthersWork` in internal/ops/cli, which also demands a conflict over a technician's item.
