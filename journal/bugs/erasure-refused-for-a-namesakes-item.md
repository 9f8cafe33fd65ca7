# An erasure is refused for an item that another record with its id has received

**How it showed.** In the same stories as [the edits to a namesake's items](erasure-takes-edit-to-a-namesakes-item.md). Two jobs have had one id, and one of them was given a photo. The erasure of the other answers 422, and names the photo's former holder. Nothing is lost, and `reserve` erases the job.

**Cause.** The row of an item's former holders is under its record's id, and does not say which record with that id has received it.

**Fix.** Each entry of the row now has the position at which its record received the item, if the move was applied to the record that was here. The space knows which record had the id at that position, so the check passes over the entries of any other.
A late gift to a record that has left has no such position, and counts for every record with the id: to pass over it would answer 200 and leave values.

The same cause could give a wrong 200. If the second job gave away an item with the id of one that the first had received, the whole row went along, and the first job's erasure no longer found the former holder. A gift now leaves a namesake's entries behind.

**Test.** `TestAnErasureIsNotRefusedForAnItemOfAnEarlierNamesake` in `internal/edge/api/items_test.go`. In `items_shared_ids_test.go` there, `TestAnErasureIsNotRefusedForAnItemOfALaterNamesake`, `TestAnErasureIsRefusedForAnItemWhoseIDANamesakeHasGivenAway`
and `TestAnErasureIsRefusedForALateGiftThoughANamesakeHasTheID`. The 1,000 random stories of `TestAnErasureTellsItemsWithOneIDApart` had no wrong answer.

**Cost.** The question about former holders has the identities of the records that go. Each entry of a row grows by a position. A late gift or a rejected move to one record can still have a namesake's erasure refused, which `reserve` overrides.

**Review.** In 60 more stories, of 50 to 90 steps each, every erasure that was reached had the right answer. Late gifts were not tried.
