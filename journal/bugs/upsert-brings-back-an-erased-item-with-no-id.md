# An upsert makes an erased item with no id again

**Who found it.** The model that fixed imports listed these cases as left over. An independent test, by another model, wrote their scripts.

**How it showed.** An item with no id in the file was erased, and the same file made it again: if release 0.4 had imported it, if it was in a list of plain values, or if its record had since moved.

**Cause.** The only trace was a mark of the list in the item's id. Release 0.4 made no such ids, nor does a plain list. And an erased item stays behind in a move, whereas the import asked only the record's present space.

**Fix.** An erasure now notes the list of any item that an import has written, unless its parent goes too. A row that adds a plain value, or an item with no id, asks the record's space and its former ones, and is bad if any has that note.
The note has the list's mark and the erased id, and no value. It is a row that release 0.4 stores and backs up unread, so it needs no gate.

**Test.** Three tests of erased items in [import_unseen_test.go](../../internal/ops/cli/import_unseen_test.go).

**Cost.** A row that adds such items to an existing record asks once for each list and space. If an item had an id in the file, its erasure now also makes later items with none bad, until `--twins new`.
An erasure that release 0.4 made has left no note, and a former space that the token may not read is passed over.
Such an erasure kept the item's table and id, but not its parent. The only safe rule would make every row bad that adds an item with no id to that list, in any record of the space, and its cure of `--twins new` would bring the item back as well. It was not built. The script is `lab/open/office/item-that-04-erased-is-made-again.mjs`.

**Review.** An independent test, by a model, saw the note outlast a backup with a restore, and a split. It found [a history read for each row](upsert-reads-a-history-for-each-row-that-adds-an-item.md), and [a gap in unions](upsert-into-a-union-takes-every-list-for-the-last-sources.md). After one entry of a plain list is erased, a row that adds any value there is bad as a whole until `--twins new`, since a plain value can have no id.
