# An item was there twice after a restore, if one version both added it and changed it

**How it showed.** In the promise check's run of restores, with seed 8301 on five nodes, after [the fix for two versions](resent-item-is-doubled.md). A version that shows an array as a list had added an item, and a restore lost that.
A later change to the item brought it along. When the addition was sent again, the array had the item twice, in its first form and in its second.

**Cause.** Such an item's id is made from its first content. The merge takes two new items with one such id for two that are merely alike, since it cannot tell that one addition is being made again.

**Fix.** The SDK can tell. When it sends a lost edit again, it puts into the edit's base each added item that the record already has, under that id and in a changed form. The Go client sends no lost edit again.
That goes by what the device has received, so a colleague's change that reaches the server between the device's last sync and the addition is not covered. It [now needs proof](lost-addition-is-taken-for-a-colleagues.md) that the device's own change brought the item.

**Test.** "an item that a later change has brought along is not added again by a lost edit" in `js/client/test/restores.test.ts`.

**Cost.** At first, a lost addition was taken for a colleague's item with just the same content, if they had changed that.

**Review.** A second reader had a colleague add an equal item and change it, and the lost addition vanished in silence. That was worse than the bug, and [has been fixed](lost-addition-is-taken-for-a-colleagues.md).
