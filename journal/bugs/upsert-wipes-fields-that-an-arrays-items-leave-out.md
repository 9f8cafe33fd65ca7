# An upsert blanked the fields that an array's items left out

**Found by** an independent test of the back office.

**How it showed.** A file had each part's number and quantity. Once one quantity changed, every part lost its technician's note, with exit 0.

**Cause.** The comparison passed over fields that the row left out, but the write was the row's bare array.

**Fix.** The row is laid on the stored value, and that one result is both compared and written.

**Test.** `TestNightlyUpsertsMakeTheRecordsEqualTheFileAndTouchNothingElse` in `internal/ops/importer/nightly_test.go`.

**Cost.** A row is bad if one of its items may be either a renamed item that has other values, or a new one.
