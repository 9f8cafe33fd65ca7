# An upsert could not change a list whose items had no ids

**Found by** an independent test of the back office.

**How it showed.** A row that added an item to such a list was bad for ever. Release 0.2 took it.

**Cause.** The fix for items that change rows took every stored item for dropped, since the row named none.

**Fix.** Items with no ids are paired with the stored ones by their values, before anything counts as dropped.

**Test.** `TestNightlyUpsertsMakeTheRecordsEqualTheFileAndTouchNothingElse` in `internal/ops/importer/nightly_test.go`.

**Cost.** None.
