# After a restore, the Go client hid what newer versions had written

**How it showed.** Once told of a restore, it showed a corrected address as it had been, until it was online again.

**Cause.** It dropped the catalog, and with it the lenses of newer versions.

**Fix.** It keeps the former catalog as a bundle, as the SDK does.

**Test.** `TestAfterARestoreOldRecordsAreReadThroughTheFormerCatalog` in `client/versions_test.go`.

**Cost.** Format: one more bundle in the store.

**Review.** If the former catalog is not kept, the test finds the values missing.
