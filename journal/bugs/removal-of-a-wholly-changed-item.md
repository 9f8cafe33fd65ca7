# An old app's late removal of an item with no key does nothing if a colleague has changed all of it

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** While we wrote vectors for [another fault](keep-ignores-an-empty-item.md). An array of plain values had been extracted. A new app changed an item from 7 to 8, and an old app removed the 7 unaware. The 8 stayed, and nobody was told.
The same happens to an object whose every value has changed. If even one value stays, the removal is a conflict, as it should be. An old app's late change of the 7 is added beside the 8, also with no conflict. No value is lost.

**Cause.** An old app's write has no ids, so the items of its base are paired with the present ones by their content. An item that shares nothing with its former self has no pair.
The merge then reads the colleague's change as a removal and an addition, and two removals of one item agree.

**Fix.** None yet, and we built none. The merge would need the id that the item had when the old app saw it, and neither the write nor the present array says that.
[An attempt at a related fault](late-change-goes-to-a-more-alike-item.md) broke more races than it mended. With a `key`, an item is followed through any change that keeps its key.

**Test.** `TestAnOldAppsLateRemovalOfAWhollyChangedPartIsAConflict` in `model/lens/known_test.go` is expected to fail.

**Cost.** None.
