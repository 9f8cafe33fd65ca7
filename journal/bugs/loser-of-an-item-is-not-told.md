# The author of an item's overwritten value is not told, if somebody has since changed another item

**How it showed.** Ana set a line's quantity in an extracted array. Cy saw that, and added another line. Bo, offline, then overwrote Ana's quantity. The conflict named Cy as the loser, and Ana's device showed none. Old and new apps do the same.

**Cause.** The array is one value, and Cy's write had seen Ana's, so it replaced her cell. A conflict names the writers of the cells that the winner had missed, and no cell says who last changed each item.

**Fix.** Each write to such an array leaves a note of the items and fields that it has changed, and the notes pass from cell to cell (`model/lens/authors.go`, and "Notes" in section 7.1 of the specification).
An overwrite names the author of each unseen note that it clashes with. It leaves out the other writers if the notes account for every unseen change. Otherwise it names them as before: after a reordering, behind a lens that converts the items, or if an old app's items have no key.

A cell keeps 32 notes, each of up to 16 changes, and a chained conflict does not read them. Beyond those bounds only the writers of the cells are told, [which is still open](loser-of-an-item-is-forgotten.md).

**Test.** `TestTheAuthorOfAnItemsValueIsToldAndNotALaterWriter` and `TestARandomOverwriteOfAnItemTellsItsLastAuthorAndNoBystander` in `model/lens`.

**Cost.** A record holds up to 32 more stamps for each such array, and each write compares its items with its base. The SDK's core is about 1.5 KB larger. The formats had been raised already.

**Review.** Five old and new devices changed, added, removed and reordered items in 150 random races, with backlogs and rejections, against a reference that now demands more. None failed.
On a real node the author was told and the bystander was not, and `keep("lost")` left the bystander's change alone. Three racing writers of one value showed [an older bug](third-writer-misquotes-the-first.md), which is there without the notes too. Amended keys were not tried.
