# The same file failed if an item had null for an object or a list

**Found by** an independent test of the back office.

**How it showed.** PostgreSQL's `json_agg` gives such nulls. The second import exited with 1, and each upsert called the row bad.

**Cause.** Null was understood in that way only at the top of a row.

**Fix.** Records and items are read by one function, at any depth.

**Test.** `TestNightlyUpsertsMakeTheRecordsEqualTheFileAndTouchNothingElse` in `internal/ops/importer/nightly_test.go`.

**Cost.** None.
