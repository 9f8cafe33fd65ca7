# The same file undid a technician's move of an array's item, and a move overwrote her values

**Found by** an independent test of imports and sinks, by a model.

**How it showed.** Ana gave a part to another job, and the source changed its quantity. The same file, a night later, took the part back with no conflict. A row that changed only the part's job also reset a quantity that she had corrected.

**Cause.** An import's change to an item was laid into the base of whichever record held it, with all that the item had there. So the base gained her parent and her values.

**Fix.** When both the row and the item have changed, the edit ends in an op that says the whole row. The leader writes it into the base of the row's own holder, and says each touched array whole. `merger.movesItem` is gone. See [what a row said](../what-a-row-said.md).

**Test.** `TestARowThatChangesAnItemLeavesItWhereSomebodyHasPutIt`, `TestAnErasureReachesWhatARowSaidOfAnItemElsewhere` and `TestAnUpsertOfAnArraysItemsLeavesWhatOthersDidToThem` in internal/ops/cli. The last had demanded the conflict of the second bug. It now demands that her value stays, with none.

**Cost.** Such an edit logs the imported arrays of up to three records.
