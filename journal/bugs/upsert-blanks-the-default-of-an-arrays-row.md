# A second upsert of one file blanked the default of an array's item

**Found by** a probe of the new upsert.

**How it showed.** A collection was made from arrays. An empty cell gave a new item its default, the same file then failed, and `--upsert` emptied the field.

**Cause.** Such a default is part of a lens, and the import knew only those of slots.

**Fix.** The import works out what a new item would get, and takes the empty cell for that.

**Test.** `TestAnEmptyCellLeavesAnArraysItemItsDefault` in `internal/ops/cli/import_upsert_test.go`.

**Cost.** None.
