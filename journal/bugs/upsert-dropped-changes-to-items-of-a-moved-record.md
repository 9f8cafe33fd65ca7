# An upsert dropped every change to the array's items of a record that had moved

**Found by** an independent test of imports and sinks, by a model.

**How it showed.** Once a job had gone to another crew, changed rows of its parts counted as already there, on every night.

**Cause.** `findDeparted` marked such a row as existing, and nothing compared it.

**Fix.** The row follows its holder, and is looked up there. So does one whose item has been deleted since, which its base shows.

**Test.** `TestARowFollowsItsItemsRecordToAnotherSpace` in internal/ops/cli.

**Cost.** One more request for each moved holder.
