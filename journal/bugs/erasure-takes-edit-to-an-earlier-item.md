# An erasure empties a rejected edit to another item that its record has had under the same id

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In the stories for [items with one id](erasure-takes-edit-to-an-item-with-the-same-id.md). A job gives its photo away, gets another with the same id, and is erased. An HTTP edit to the first photo, which had been too wrong to be encoded, loses its values (P16).
The same can happen if two jobs with one id have each had such a photo, or if the space could not find the edit's item, as when that had been removed before the edit came.

**Cause.** An item has no identity. It is known by its id and its record's, and so are the notes of where it has gone.

**Fix.** None yet. Kept edits now name the item's record, and marks name that record's identity where it has one. That left 12 failures in 1,000 stories in which jobs share ids freely. In 11 an edit lost its values, and in one the erasure answered 422 needlessly. None kept an erased value.
Variants that spared such an edit by the ids alone left erased values after a 200, and P18 overrides P16. The rest needs an identity in each item, which an old app would drop when it writes the array.
If the item was not there when the edit came, nothing says which it meant.

**Test.** `TestAnErasureKeepsARejectedEditToAnEarlierItemOfItsRecordWithTheSameID` in `internal/edge/api/known_test.go` is expected to fail. The random stories leave this case out.

**Cost.** None.
