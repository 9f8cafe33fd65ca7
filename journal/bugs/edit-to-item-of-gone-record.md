# An HTTP edit to an array's item is said to have no record, once its owner is deleted or erased

**How it showed.** A job with an extracted array of photos was deleted, and the office then sent a caption for one photo over HTTP. The verdict was `record_missing` and not `record_deleted`. No conflict had the caption, and `space reapply --restore` answered that the edit can never be applied. After an erasure the verdict was again `record_missing`, and the server kept the caption among the rejected edits. An invalid edit to a photo, from before the erasure, kept its values too.

**Cause.** The node finds an item's record by looking through the records that show. If none had it, the edit could not be put into slots, and was kept as it was sent. An erasure knew such an edit only by the ids of records, and an op on an item has none.

**Fix.** If no record shows the item, the node looks in those that a delete hides, here or where they have moved. The shard then rejects the edit as any other to a deleted record, with a conflict and in a form that can be applied again. An erasure notes a hash of the id of each item that its records have ever had in the space, unless another record has that id now. An op that is kept as it was sent is dropped if it names such an item, if its item's id is derived from an erased record's, or if it creates an item in one. That holds for earlier edits and for late ones, which get `record_erased`.

**Test.** `TestAnEditToAnItemOfADeletedRecordIsAConflict` and `TestAnEditToAnItemOfAnErasedRecordLeavesNoValue` in `internal/edge/api`.

**Cost.** A space keeps a row for each erased item, and the command that begins an erasure lists them. An edit to a missing item takes a second pass over its collection. If a live item takes the id of an erased one, or began in an erased record, an invalid op on it is rejected as `record_erased`, and is not kept.

**Review.** The test of a deleted record fails without the fix. We added `TestALargeRejectedEditIsKeptWithoutItsOpsOnErasedItems`, which fails if the search of a large edit ignores items, and `TestMoreItemsAreErasedThanOneCommandNames`, with 2,500 items. Both passed. A record that had moved from a space which then trimmed its log [did not](old-space-keeps-edit-to-erased-item.md).
