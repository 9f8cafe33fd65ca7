# An edit of items that had moved could still hold its shard for seconds

**How it showed.** The [first bound](relocation-has-no-bound.md) on a relocation allowed about 4 s of work, against P17, and some work was not counted at all. These edits were then built, and timed on a busy machine.

| The edit | CPU before, ms | After |
|---|---|---|
| It names a moved part 1,000 times, in 45 KB | 3,200 to 4,300 | 20 to 120 |
| It changes one moved part, in 48 bytes, and 100 small writes merge into the 4,000 items around that | 4,100 | 60 |
| It changes each of 25,000 items | 3,300, or 3,700 if it is rejected | 90, or 150 |
| It moves 25,000 items in two ops | 3,100 | 80 |
| It moves 200 parts, as a crew might, and one has moved already | 1,900 | 150 |

**Cause.** Steps were counted by the bytes of each cell, but the work goes by items, and a small cell may merge into a large array. The items of the edit itself were paired up to a dozen times, uncounted.
Each op of a large move read its array again. And each departure that was noted was compared with all the others.

**Fix.** One meter counts all of an edit's steps, by the weight of the values that each step of a fold really meets (`model/lens/steps.go`). Items are paired once, by their keys if they have them.
An array is read once, and again only for a write whose item has changed or moved. A proposal ends once its edits have spent a tenth of the bound, and the rest are proposed again.

Giving up had a second fault, which a lower bound would have made common: a move that was applied as it was sent brought back an item that a colleague had removed, and nobody was told. Such an edit is now rejected as `too_large`, and kept.
An edit that removes some other item than the one that has left is no longer rejected.

**Test.** `TestNoEditOfMovedItemsHoldsItsShardForLong` counts allocations. It is in `internal/shard/space/items_test.go`, with `TestAProposalStopsAfterItHasRewrittenManyRowsOfDepartures` and `TestAMoveThatCannotBeFollowedNeverRevivesAnItem`.
No test counts the comparisons of departures.

**Cost.** A shard gives up sooner: at about 20,000 small items in the arrays that it must read, or at fewer if many racing writes wait to merge there. A late change to a moved item is then a conflict.
A second move or removal of it is rejected and kept, and so is a move out of such an array if somebody has written that unseen. To fetch a record counts as a fixed number of steps, however much of its log must be replayed.

**Review.** With the bound raised a thousandfold, the first test fails. We then made one ordinary move out of arrays of small items, and counted its steps. With 2,000 items and no race it took a fortieth of the bound.
It passed the bound with 1,000 items and 20 racing changes to other items, and with 200 items and 100 such changes. The move is then rejected and kept, although nobody had touched its item. So an ordinary edit does meet the bound, if only in a large array that many have written offline. [That has since been lessened](ordinary-move-meets-the-bound.md).
