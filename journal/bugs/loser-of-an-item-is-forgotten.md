# After dozens of changes to other items, the author of an overwritten value is not told

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** It is what remains of [an earlier bug](loser-of-an-item-is-not-told.md). Ana sets a line's quantity, and colleagues who have seen that add 40 lines, one by one. Bo, offline, overwrites her quantity. The conflict names the last of those colleagues.

**Cause.** A cell keeps only 32 notes of who changed what, each of up to 16 changes. An old app's items have no names at all if the array has no key, and a conflict that is chained does not read the notes.

**Fix.** None yet. The notes were built for this, and closed the ordinary case. With no bound they would take a stamp for every field of every item, in each download of the record.

**Test.** `TestTheAuthorOfAnItemsValueIsToldAfterManyOtherChanges` in `model/lens/known_test.go` is expected to fail.

**Cost.** None.
