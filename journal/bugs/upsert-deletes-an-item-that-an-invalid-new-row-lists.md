# An upsert deleted an item that a mistyped row listed

**Found by** an independent test of the back office.

**How it showed.** The row with the wrong id lacked a required field too. The moving item was deleted, and the corrected file did not bring it back.

**Cause.** A row's items were known only once the row had proved to be a valid new record.

**Fix.** They are taken from the row itself. An item that has been deleted also comes back when a row lists it.

**Test.** `TestNightlyUpsertsMakeTheRecordsEqualTheFileAndTouchNothingElse` in `internal/ops/importer/nightly_test.go`.

**Cost.** None.
