# An erasure empties a rejected edit to an item that was given on in a later space

**How it showed.** A job with a photo moved to another space, and there gave the photo to a second job. The first space kept an HTTP edit to the photo, which had been rejected before it could be tied to a record. The first job was erased, and that edit lost its values, though the photo lives on.

**Cause.** An earlier space [spares an item](erasure-takes-edit-to-given-item.md) only if it knows that another record has it.

The reverse happened too. The erasure of an item's last holder went only to the spaces where that record had been, and so it could answer 200 and leave such an edit elsewhere.
And if the item's id was derived from its first record's, the erasure of that record took the edit even within one space. Of 100 random stories, 44 went wrong in the first two ways.

**Fix.** An item is erased with its last holder, and with no other. A record has a row of the items that it has given away and not got back, which it takes along when it moves (`given.go`). Its erasure spares those, and tells the earlier spaces, which store that in case they must carry on alone.
The last holder's erasure follows each item back through the rows of its former holders, and erases it in every space on the way, under each id that it has had. That comes before the erasure is closed, so a leader repeats it after a failure.
An earlier trial had only the first half, and left the edit's values for good.

**Test.** `TestAnErasureKeepsARejectedEditToAnItemThatWasGivenOnInALaterSpace` in `internal/edge/api/items_test.go`. `TestAnItemIsErasedWithItsLastHolderAndNoOther` beside it plays random gifts, late gifts, deletes, moves and erasures against a model, and checks every answer and every space's kept edits. Use `-photo-stories` for more. Once we also cut short each of the 320 erasures of 80 stories, and the leaders finished them all.

**Cost.** The formats of the disk, of backups and between nodes change. A record keeps 16 bytes for each item that it has given away. It keeps only the last 4,096, and a move that is nearly too large leaves them behind; an item that is dropped in that way is treated as before.
An erasure whose items have had other holders takes a few more commands in each space where those were, and waits if one of them is quarantined.

**Review.** We played 200 new stories with photos whose ids an old app had chosen. In half, moved photos gained suffixes, and in half, new jobs took the ids of those that had left. No erasure left an edit to an erased photo, answered 200 wrongly, or failed to end.
But erasures emptied edits to [the items of an earlier namesake](erasure-takes-edit-to-a-namesakes-item.md), which is fixed, and to [another item that has had the same id](erasure-takes-edit-to-an-item-with-the-same-id.md), which was fixed later.
