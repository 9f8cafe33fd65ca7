# A newly filled cell that equals its default is not written

**Who found it.** The model that fixed imports listed these cases as left over. An independent test, by another model, wrote their scripts.

**How it showed.** Somebody sets a field that imports have left empty. A row then gives it its default value. That is neither written nor a conflict, in three cases.

- In a union, which is now mended.
- In an array's item: `lab/open/office/cell-that-equals-the-default-is-not-written-in-an-arrays-item.mjs`.
- In a record that release 0.4 imported: `lab/open/office/changed-cell-that-equals-the-default-is-dropped-after-an-upgrade.mjs`, which needs `SHAPESHIFT_04`.

**The cause.** This is read from [the design](../what-a-row-said.md). `Imported` names the fields of a base that no row has filled, but did not name those of an array's item or a union's row. Release 0.4 left no trace of a cell that equalled its default, so in its records such a cell counts as unchanged. That keeps the first import after an upgrade from overwriting anybody's work.

**Fix, for unions.** Their rows now have their unsaid fields named, and take `said` ops, as other records do. The test is `TestACellThatEqualsTheDefaultIsAChangeInAUnionOnlyIfItIsNew` in `internal/ops/cli`.

**The other two are open.** An item stores its defaults like any other value, so its base would need a list of the fields that no row has filled.
These ways to keep one were weighed, and none was built:

| Option | Outcome, by reasoning |
|---|---|
| Say each new item again without its defaults | An array leaves a null out, so the base could not tell an empty cell from a null, and that change would be dropped instead. Each new item would be logged twice, and every holder would count as shared |
| Read the item's history | It shows the array as it was stored, with the defaults |
| A hidden member of the item, or a row of the space beside it | Either would be exact. The first changes what every device and lens must carry. The second is a new kind of row, which moves and backups must take along |

For a record of release 0.4 no fix is possible. A cell that was empty and one that had the default left the same bytes, so to write the one would overwrite somebody's work with the other, from an unchanged file.

**Review.** An independent test, by a model, played 119 random nights of upserts into a union, with shared ids and with edits between. Release 0.4 dropped three changed cells, and this fix none. Both fail alike on [a union's lists](upsert-into-a-union-takes-every-list-for-the-last-sources.md), and on [its moved records](upsert-into-a-union-drops-the-row-of-a-moved-record.md).

**Review.** Another model checked the argument about release 0.4. Its create of a row does keep a cell that equals the default. But a cell that was filled so on a later night left nothing, so a record that lacks the cell may be either, and the conclusion stands.
