# Each upsert of one file deleted another hidden item

**Found by** an independent test of the back office.

**How it showed.** The version showed only a list's first item, and the cell was empty. Three runs deleted three visits.

**Cause.** Deleting the first item puts the next on show, so the record never equals its row.

**Fix.** The row is bad if another item would take the first one's place. A field of the first item is still emptied if that item stays for its other values.

**Test.** `TestAnUpsertRemovesNoItemThatItsVersionHides` in `internal/ops/cli/import_upsert_test.go`.

**Cost.** Such a row reads the record's history and each of its items. The first of several items must be removed at a version that shows the list.
