# An erasure empties a rejected edit to another record's item that has had the same id

**How it showed.** In 6 of 100 random stories in which an old app had given the photos of several jobs the same ids. One job's photo had left the space, or gained a suffix. Another job, which had once had a photo with that id, was erased.
An HTTP edit to the first photo, which had been too wrong to be encoded, lost its values (P16). Its writer had been told that it was invalid.

**Cause.** Such an edit is kept as it was sent, and names the item by its id alone. An erasure spares it only if some other record of the space has an item with that id now.

**Fix.** The node looks the items up as it rejects the edit, and the kept edit says which record had each, and when. Such an op is erased with that record, unless the item had been given away. An erasure that follows an item back through
its former holders marks it under each of them, with the holder's identity. An op whose item was not found still goes by the id alone.

That mends two more faults of the same cause. An edit to an erased item kept its values if another record had an item with that id by then, although the erasure answered 200 (P18). And once an id had been erased, a wrong edit to a live item with that id was rejected as `record_erased`, and emptied.
[Two items that one record has had under one id](erasure-takes-edit-to-an-earlier-item.md) are still not told apart.

**Test.** `internal/edge/api/items_shared_ids_test.go`. `TestAnErasureKeepsARejectedEditToAnotherRecordsItemWithTheSameID` has the first case, and the next two tests have the others.
`TestAnErasureTellsItemsWithOneIDApart` plays random stories of gifts, moves, namesakes and erasures against a model. Without the fix 72 of 100 fail, and with it none of 1,000.

**Cost.** The formats have new numbers. A rejected HTTP edit to an item takes one more pass over the records that hold such items, and keeps about 80 bytes for each, which count against the quota. An erasure writes one more mark for each former holder.

**Review.** We tried six forms of wrong edit, and 60 longer stories in which jobs were also deleted and restored. [Two forms outlived the erasure](rejected-create-of-an-item-outlives-erasure.md), which is fixed.
In two stories [an erasure still emptied an edit to a living item](erasure-takes-edit-to-an-item-given-on.md), which is open.
