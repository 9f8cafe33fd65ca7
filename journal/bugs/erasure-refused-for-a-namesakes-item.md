# An erasure is refused for an item that another record with its id has received

**How it showed.** In the same stories as [the edits to a namesake's items](erasure-takes-edit-to-a-namesakes-item.md). Two jobs have had one id, and one of them was given a photo. The erasure of the other answers 422, and names the photo's former holder. Nothing is lost, and `reserve` erases the job.

**Cause.** The row of an item's former holders is under its record's id, and does not say which record with that id has received it.

**Fix.** None yet if the namesake came to a space after the erased record. If it came before, the check now passes over the rows that were last changed before the erased record could have been there.
That mended some of the stories, and 9 of 100 still have a wrong 422. The position cannot decide the other order: a late gift to the first record is noted in its old space, even while the second has the id there.
To pass over that row would answer 200 and leave values. A fix needs the receiver's identity in the row's key.

**Test.** `TestAnErasureIsNotRefusedForAnItemOfAnEarlierNamesake` in `internal/edge/api/items_test.go`. `TestAnErasureIsNotRefusedForAnItemOfALaterNamesake` in `known_test.go` there is expected to fail.

**Cost.** The question about former holders has the identities of the records that go.
