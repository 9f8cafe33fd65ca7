# An amendment sends a change to another item, if items differ only in a converted field

**How it showed.** A job had three pipes with no key, of 100, 200 and 300 mm. An old app changed the maker of the first, and a new app, which had missed that, painted it. After an amendment of the lens that converts the lengths, the second pipe was red, and nobody was told.
In other races one pipe's length replaced another's. Of 1,500 random races on such pipes, 102 read otherwise than under a lens that had been right. A review of [a fix for doubled items](amend-doubles-item-without-a-key.md) found it. Without that fix there are 118.

**Cause.** The new app's cell names its items by ids that came from the wrong lengths. After the amendment no length matches, so the items are aligned by their other fields, in which the changed pipe is the least like its former self.

**Fix.** The catalog still has the lens that an amendment replaced, so the fold asks what that would make of the present items. If a write's base fits that, its items are paired by those values, and the write is merged as if it had been made under the present lens (`model/threeway/amended.go`).
Where a choice is left, the merge is a conflict: if the base fits both lenses, or if another item has come to have the values or the id that the changed one had. The specification, Go, TypeScript and the reference agree.

To pair the items by position was tried first. It broke a case that needs no amendment, in which an old app swaps two parts and measures both again. To store in each cell which lens was in force would not do either, since a device that is offline goes on writing under the former one.

**Test.** `model/lens/amended_test.go` has the story, and random races with removals, reversals, lengths that differ by the very factor of the mistake, and amendments in the middle. Of 3,000, 1,698 had read otherwise than under a right lens, 728 of them with no conflict. Now 126 do, and each has a conflict.
The three stories of "items that have no key differ only in a converted field" are in `spec/vectors/lenses/items.yaml`. `lenstest.PipesHistory` compares Go with TypeScript and with the reference, which agreed on 400 histories each.

**Cost.** After an amendment, 1,372 of those races have a conflict that a right lens would not have given, where 1,088 had. Each cell of an array whose lens has been amended runs that lens twice more for each former form of it. The SDK's core is about 1 KB larger.
A write that missed nothing, and whose every converted value also fits the present lens, cannot be told from a later one.

**Review.** We played 300 random races behind two lenses in a row, for each of seven ways to amend one of them or to write afterwards. None read otherwise than under right lenses without a conflict. Writes that were made after an amendment, or before one that was undone, all read rightly.
Two things broke. [A write under two wrong lenses went to another item](two-amendments-send-a-change-to-another-item.md), which is fixed. [An item that a late change brings back is not repaired](amend-misses-an-item-that-came-back.md), which is open.
By reading, both walks back to the cell's slot end, since each step takes an earlier hop of the route, and nothing changes if no lens of the family has been amended. A fold of two racing writes to 2,000 items took 0.22 s with no amendment, 0.30 s with one and 0.44 s with five.
