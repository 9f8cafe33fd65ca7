# An erasure empties a rejected edit to another record's item that has had the same id

**How it showed.** In 6 of 100 random stories in which an old app had given the photos of several jobs the same ids. One job's photo had left the space, or gained a suffix. Another job, which had once had a photo with that id, was erased.
An HTTP edit to the first photo, which had been too wrong to be encoded, lost its values (P16). Its writer had been told that it was invalid.

**Cause.** Such an edit is kept as it was sent, and names the item by its id alone. An erasure spares it only if some other record of the space has an item with that id now.

**Fix.** None yet. To spare every id that two records have had would leave the values of an edit that was for the erased item, and P18 overrides P16. If both items were there when the edit came, nothing says which it meant.
Otherwise the node would have to look the item up as it rejects the edit, and keep its record's id and identity with it. That has not been built.

**Test.** `TestAnErasureKeepsARejectedEditToAnotherRecordsItemWithTheSameID` in `internal/edge/api/known_test.go` is expected to fail.

**Cost.** None.
