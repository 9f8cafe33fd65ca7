# An upsert destroyed a nested item that moved to an earlier row

**Found by** an independent test of the back office.

**How it showed.** A visit's photo was deleted with its caption, and a bare copy had a made-up id.

**Cause.** Only the lists at the top of a record were searched for moves.

**Fix.** [An upsert now names each item by its id](../imports.md#upserts), at any depth.

**Test.** `TestNightlyUpsertsMakeTheRecordsEqualTheFileAndTouchNothingElse` in `internal/ops/importer/nightly_test.go`.

**Cost.** None.
