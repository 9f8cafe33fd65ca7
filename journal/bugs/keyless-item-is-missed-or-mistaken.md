# A new app's edit misses an item with no key, or reaches another

**How it showed.** In random histories in which devices change their version between edits. None of these was a conflict.

- An old app adds some tea to an order and removes a bun. Both have the quantity 1. A new app, offline, gives the bun the quantity 3, and the tea gets it. A real node did the same.
- The change likewise reaches an item whose removal or move, by the new app itself, had been rejected.
- An old app's edit to the array is rejected, and its next is applied. The device is upgraded and removes an item, which stays.

**Cause.** Until a new app has written the array, an item's id comes from its content, so a merge pairs the present items with those of the write's base by any likeness. The server counts removals in order to doubt such pairs, but did so only for an old app's writes.
In the last case, the edit on top of the rejected one had fixed the ids as they were before it. The device made its own from what it showed, and its removal named no item.

**Fix.** If a new app's write has missed more removals than the pairing accounts for, the server adds to its base and its value each present item that would be paired in doubt. The removed item then comes back, as a conflict.
The server also notes a rejected write to such an array. Its author's later changes find their items by content, as they do after an unseen move.

Of 21,000 random histories with many rejections, 27 had been wrong in silence, and one still is. Over 200 that had been wrong with a conflict are now right, and two that had been right are wrong with a conflict.
We first also doubted items that keep most of their values. That doubled an item which had been removed, brought back and moved, so a replacement that much resembles the removed item is still taken for it.

None yet for two cases.

- An old app's change on top of its rejected addition can still reach an item that has replaced the one it meant, with no conflict. The server takes the added item for the removed one. To count rejected additions would miscount those that a later change has brought along, so that has not been built.
- If an old app's edit has raced with another, and the device is upgraded before it has the verdict, its next change to that item doubles it, and a removal leaves it. Both are conflicts. The same search would find the item, but it would have to run for every such edit on top of a pending one, and it is what made those two histories wrong.

**Test.** `TestAnItemWithNoKeyIsFoundOnTopOfARejectedEdit` and `TestANewAppsChangeToAnItemThatAnOldAppHasRemovedReachesNoOther` in `model/lens/strangers_test.go`.
`TestAnOldAppsChangeOnTopOfARejectedAdditionReachesNoOtherItem` and `TestAnItemWithNoKeyIsFoundAfterAnUpgradeAndARace` in `model/lens/known_test.go` are expected to fail.

**Cost.** Such an edit is decided alone, with a read of its record. A rejected write leaves one more note. Nodes must upgrade together.

**Review.** We compared the code before and after on 10,000 random histories of three devices and one array, half of them with rejections. Five that had been wrong in silence became right, and one that had been right became wrong in silence.
Some 20 that had been wrong with a conflict became right, and seven went the other way. With a key, 10,000 more did not differ. The fix stays, but [it drops a rare removal, and misses an item that two have replaced](stranger-is-misjudged.md).
