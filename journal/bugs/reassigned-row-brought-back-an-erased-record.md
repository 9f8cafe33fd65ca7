# A row that changed its space brought back an erased or deleted record

**Found by** an independent test of imports and sinks, by a model.

**How it showed.** The source gave both rows to another crew, and both jobs were made there.

**Cause.** Only a record on show counted as a namesake, and spaces with none were not asked.

**Fix.** Any record that a neighbouring space has had counts, unless it has moved on.

**Test.** `TestARowThatChangesItsSpaceUndoesNoDeleteOrErasure` in internal/ops/cli.

**Cost.** Spaces with no record of the collection are asked too, once for every 1,000 new rows. `--twins new` still saves the search.
