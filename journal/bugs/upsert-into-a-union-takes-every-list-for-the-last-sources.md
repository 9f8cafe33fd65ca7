# An upsert into a union takes every list for that of the last source

**Who found it.** An independent test of the fix to erased items in imports, by a model. Release 0.4 has it too.

**How it showed.** An erased entry of a plain list came back with the same file, if its record was in any source of a union but the last. And a row that adds or removes an item of a list of objects there is bad, with a message that the record does not exist. That is `lab/open/office/upsert-cannot-add-an-item-to-a-list-in-a-union.mjs`.

**Cause.** `shape.add` in `internal/ops/importer/tree.go` keeps one list for each path, so the last source's replaces the others. The importer also takes a row's id for the stored one, which it is not if two sources share an id.

**Fix, for erased entries.** The importer asks about that list in every source. The test is `TestAnErasedEntryIsNotMadeAgainInAUnionAfterAMove` in `internal/ops/cli`. Each further source costs a request.

**The rest is open,** and no fix was tried. A row needs the shape of its record's own source, and that record's stored id.
