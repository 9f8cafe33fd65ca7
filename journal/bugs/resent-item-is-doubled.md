# An item is there twice after a restore, if one version added it and another changed it

**How it showed.** In the promise check's run of restores, with seed 8125, two arrays ended with two items of one key, and no conflict. A version that shows the array as a list had added the item, and a restore had lost that.
An old app's pending change to the item then brought it along. When the addition was sent again, it added a second item.

**Cause.** The item that an old app brings along gets the id of its key. The new app's addition has another, so the merge by ids took them for two items. It already looked for such a change of id for an item that a write changes or removes, but not for one that it adds.

**Fix.** An item that a write adds is the one that an unseen write has added, if the id of that comes from a key which the two share. They then merge field by field. If the added item so loses an id that somebody chose, that is a conflict, and later edits under the old id still find it. An array with no `key` has nothing by which to tell, and still ends with both items.

**Test.** "an addition comes after an older app has brought its item along" in `spec/vectors/lenses/items.yaml`, for Go, the SDK and the reference.

**Cost.** If a new app adds an item without having seen that an old app has added one with the same key, there is now one item, as there is for two old apps.

**Review.** With real devices, an old app and a new one each added an item with one key, in both orders, and the new one then changed it, removed it, gave it another key, added a second, or moved one in. [A removal took the old app's item with it, and nobody was told](twin-item-goes-with-its-double.md), which is fixed. The rest kept each value or listed a conflict. If the new app's addition arrives first, there are still two items.
