# A device shows a moved item twice while its change to it waits

**How it showed.** In a random run on three nodes, just after one was killed. Ana had a pending change to a line of an extracted array. Her tablet heard that Bo had given the line to another order, and showed it in both: with her change in the old order, and without it in the new one.
Old and new apps both show that. It ends with the verdict, so it lasts for as long as the device is then offline. If she deletes the copy that lacks her change, her screen shows one line, but the server ends with none, and there is no conflict. The Go client was not tried.

**Cause.** Only the server redirects an edit to where its item has gone (`model/lens/relocate.go`). The device merges the pending write into the old array, where a change to a missing item brings that item back. Both copies are one item to the server, so an edit to either reaches it.

**Fix.** If a colleague has written an array since a pending edit was made, and an item which that edit changes, moves or removes is no longer there, the device looks for it in the table's other records.
It takes the item out of the pending write, and shows the change where the item is. What it sends is unchanged. The SDK does so in `view/moved-items.ts`, and the Go client, which had the same fault, in `model/lens/pending.go`.
An old app [may still fail to find the item](moved-item-is-not-recognised.md).

**Test.** In `js/client/test/items.test.ts`, "version … shows its change to a moved …" and the tests after it. In Go, `TestAPendingChangeShowsWhereItsItemHasGone`.

**Cost.** While such an edit waits, the device reads the table's records again after each change to the space.

**Review.** We compared what the SDK shows with what the server then makes of it, for changes and removals at both versions, when another record has a namesake of a removed item. The change could show on the namesake, and a removal could hide it.
That is [fixed for chosen ids](keep-changes-an-item-with-the-same-id.md), and since then [for an old app's keys](moved-item-is-not-recognised.md). The first fault needed only one move, so the fix stays. In 20 random histories no pending change vanished, and one showed an item twice, as is known. `make promises-clashes-3 SEED=9950` found nothing wrong with items, but [failed on sums](addition-is-taken-for-an-undo.md).
