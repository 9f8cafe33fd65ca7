# An upsert could not add an item to a record that had moved

**Found by** an independent test of the back office.

**How it showed.** The row was bad for ever, as "the id of a record that has moved here".

**Cause.** Only a `create` could hold a whole list, and the server rejects a `create` of such a record.

**Fix.** [An upsert now names each item by its id](../imports.md#upserts). Plain values show no ids, so an HTTP `update` may now hold a whole list if its `base` has that list. It cannot then remove an item that its author has not seen.

**Test.** `TestAnUpsertChangesTheListsOfAMovedRecord` in `internal/ops/cli/import_upsert_test.go`.

**Cost.** A node of release 0.2 rejects such an update. An independent test of a rolling upgrade met that, so release 0.3 sent the row again as a `create`.
