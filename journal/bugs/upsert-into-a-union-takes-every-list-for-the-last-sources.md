# An upsert into a union takes every list for that of the last source

**Who found it.** An independent test of the fix to erased items in imports, by a model. Release 0.4 has it too.

**How it showed.** An erased entry of a plain list came back with the same file, if its record was in any source of a union but the last. And a row that adds or removes an item of a list of objects there is bad, with a message that the record does not exist.

**Cause.** `shape.add` in `internal/ops/importer/tree.go` keeps one list for each path, so the last source's replaces the others. The importer also takes a row's id for the stored one, which it is not if two sources share an id.

**Fix, for erased entries.** The importer asks about that list in every source. The test is `TestAnErasedEntryIsNotMadeAgainInAUnionAfterAMove` in `internal/ops/cli`. Each further source costs a request.

**Fix, for the rest.** A row, its record and its base now take the shape of that record's own source, with its lists and its defaults, and an item names its parent by the stored id. See `internal/ops/importer/union.go`, and [the fix for moves](upsert-into-a-union-drops-the-row-of-a-moved-record.md), which finds the source.
A row with no id keeps the union's shape, since its made id depends on the defaults. The test is `TestAUnionsRowChangesTheListsOfItsOwnRecord` in `internal/ops/cli`.
