# An applied change to an item is taken for a rejected one, and is undone

**How it showed.** In the review of [the fix that takes rejected changes out of a write](rejected-change-comes-with-its-item.md), which causes it. Offline, Ana changes a part's quantity from 1 to 7, which is rejected.
She removes the part and adds it again with 7, and both edits are applied. A colleague removes it, and her change to its bin then brings it back with a quantity of 1. JSON does the same.
And if items have no ids, and her rejected edit has made one like another, the other comes back with the first one's old quantity.

**Cause.** A mark is of a form, and does not say how the piece came by it. An applied write takes a mark over only if its own device has changed a piece that its base had. An addition does not.
Two items with the same form share one mark.

**Fix.** Any edit of the device now takes over the mark of each form that its value has and its base lacks, however the piece came by it. A write with no base takes over those of all its pieces. Equal items have different forms, by their order among those that are equal.
[A colleague's equal change](colleagues-change-is-taken-for-a-rejected-one.md) can still be taken for the rejected one.

**Test.** `TestAnItemThatWasAddedAgainComesBackWithItsAppliedQuantity` and `TestAnItemComesBackWithoutTheEarlierQuantityOfOneThatIsLikeIt` in `internal/shard/space/carried_test.go`.
`TestAnItemThatIsAddedAgainComesBackWithItsAppliedChanges` holds random backlogs to a model: 47 of 600 failed without the fix, and none does with it. The fault suite's checker [no longer excuses the first case](../test-changes.md#three-allowances-are-taken-back).

**Cost.** A write on top of a rejected change looks up a mark for each piece that it adds too. If a device gives an item with no id an equal twin, a rejected change to that item is no longer taken out, and comes along with a conflict as it once did.

**Review.** Ten more backlogs were played, each for an array with ids and for JSON. They mixed rejected and applied changes, removals and additions, such as a rejected removal, two additions of one item, and a rejected change after the item was added again.
Each time the item came back with its last applied quantity. Items with no ids, moves and restores were not tried.
