# A colleague's clearing of an item's field is undone in silence, after a pending edit has removed the item

**How it showed.** In a review of [the fix for a covered removal](covered-twin-or-removal-is-overwritten.md). Ana's pending edit removes a seal, so she never sees that Bo has cleared its quantity. She adds the seal again, with a quantity.
Her removal is rejected, her quantity fills the field, and Bo is not told.

**Cause.** An item that is missing from her screen counts as one whose fields are all null, so his null passes for a value that she has seen. We ran the Go client, and the SDK has the same rule.

**Fix.** None yet, and none has been tried. Both clients could leave out the comparison with the screen where that lacks the item.

**Test.** `TestAWriteOnTopTellsAColleagueWhoHasClearedAFieldOfARemovedItem` in `client/covered_test.go`, which is expected to fail.

**Cost.** None.
