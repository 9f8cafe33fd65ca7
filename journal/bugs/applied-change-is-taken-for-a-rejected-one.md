# An applied change to an item is taken for a rejected one, and is undone

**How it showed.** In the review of [the fix that takes rejected changes out of a write](rejected-change-comes-with-its-item.md), which causes it. Offline, Ana changes a part's quantity from 1 to 7, which is rejected.
She removes the part and adds it again with 7, and both edits are applied. A colleague removes it, and her change to its bin then brings it back with a quantity of 1. JSON does the same.
So it does if a colleague had written the 7, and Ana had read that but not as far as her own rejected edit. And if items have no ids, and her rejected edit has made one like another, the other comes back with the first one's old quantity.

**Cause.** A mark is of a form, and does not say how the piece came by it. An applied write takes a mark over only if its own device has changed a piece that its base had. An addition does not, and nor does a colleague's write.
Two items with the same form share one mark.

**Fix.** None yet, and none has been tried. An applied write could take over the marks of the pieces that it adds. The server could also follow only the rejected edits that the write says were shown, and only by the item's place in each.

**Test.** `TestAnItemThatWasAddedAgainComesBackWithItsAppliedQuantity` and `TestAnItemComesBackWithoutTheEarlierQuantityOfOneThatIsLikeIt` in `internal/shard/space/known_test.go` are expected to fail.
The fault suite's checker [would excuse the first](../test-changes.md#a-second-reading-of-the-tightened-checker-and-the-size-guard).

**Cost.** None.
