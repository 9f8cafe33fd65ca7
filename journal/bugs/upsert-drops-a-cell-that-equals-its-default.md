# A newly filled cell that equals its default is not written

**Who found it.** The model that fixed imports listed these cases as left over. An independent test, by another model, wrote their scripts.

**How it showed.** Somebody sets a field that imports have left empty. A row then gives it its default value. That is neither written nor a conflict, in three cases.

- In a union: `lab/open/office/cell-that-equals-the-default-is-not-written-in-a-union.mjs`.
- In an array's item: `lab/open/office/cell-that-equals-the-default-is-not-written-in-an-arrays-item.mjs`.
- In a record that release 0.4 imported: `lab/open/office/changed-cell-that-equals-the-default-is-dropped-after-an-upgrade.mjs`, which needs `SHAPESHIFT_04`.

**The cause.** This is read from [the design](../what-a-row-said.md). `Imported` names the fields of a base that no row has filled, but never those of an array's item or a union's row. Release 0.4 left no trace of a cell that equalled its default, so in its records such a cell counts as unchanged. That keeps the first import after an upgrade from overwriting anybody's work.

**It is open.** The fix for other records does not reach these cases, and no further one is designed.
