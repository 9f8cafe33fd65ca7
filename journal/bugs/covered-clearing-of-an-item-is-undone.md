# A colleague's clearing of an item's field is undone in silence, after a pending edit has removed the item

**How it showed.** In a review of [the fix for a covered removal](covered-twin-or-removal-is-overwritten.md). Ana's pending edit removes a seal, so she never sees that Bo has cleared its quantity. She adds the seal again, with a quantity.
Her removal is rejected, her quantity fills the field, and Bo is not told.

**Cause.** An item that is missing from her screen counts as one whose fields are all null, so his null passes for a value that she has seen. We ran the Go client, and the SDK has the same rule.

**Fix.** To lower the cursor is not enough, since her base lacks the seal, and the merge takes his null for a field that nobody has set. So both clients also mark the write as disputed, which makes it a conflict.
They now look at the items for an old app too, through the lens that gives those their ids.

The same was silent if his clearing had not reached her device at all. So a write on top of a pending edit also counts as disputed if it adds an item that an unseen write has, and fills a field which is null there.
That goes by the item's id or key. An item with neither is not merged with the one that she adds, so its field stays empty.

**Test.** `TestAWriteOnTopTellsAColleagueWhoHasClearedAFieldOfARemovedItem` in `client/covered_test.go`, "so it does if she has removed an item whose field he has cleared …" in `js/client/test/covered.test.ts`, and `spec/vectors/lenses/disputes.yaml`.

**Cost.** If her removal is applied after all, Bo is told twice: of the removal, and of the addition. If two people add an item with one id, and the later is on top of a pending edit and sets more fields, that is a conflict although nothing is lost.

**Review.** We put other writes between the clearing and the addition. One in another version [hid the clearing](later-write-hides-a-cleared-field.md), which is fixed. An applied removal followed by a new addition is no conflict.
The reference now demands these conflicts.
