# A rejected change to an item comes along with a later one

**How it showed.** In the promise check's run of clashes on three nodes, with seed 9036, episode 59. A device added a part, changed its quantity, and changed its bin. A rule refused the first two edits.
The part was stored with the refused quantity. That was reported as a conflict, and the device kept both rejected edits.

**Cause.** A change to an item that only a rejected edit had added brings that item along, as [the promises](../../docs/promises.md) say. It came as its author saw it, which is the only form that the write has, so it held every rejected change to it.
The same was true of a member of a map or of JSON, and of an item that a colleague had removed.

**Fix.** No merge can tell a rejected change from the rest of the item, but the server can, since it keeps rejected edits. A space now marks each form that a kept edit has given an item or a member. If a later write of that device changes such a form,
and the record lacks the piece, the server follows the kept edits back to the form before them, and logs the write with only its own change to that. The part is stored with its first quantity and its new bin, and that is still a conflict.
To reject the third edit instead would have rejected whatever else it writes, and every offline correction of a refused item. [Some cases remain](rejected-change-comes-from-afar.md).

**Test.** `TestAnItemComesAlongWithoutTheRejectedChangesToIt` in `internal/shard/space/carried_test.go` holds random backlogs to a model. It found that a first version went wrong if an item returned to an earlier form.
`TestAnItemThatAColleagueHasRemovedComesBackWithoutARejectedChange` is beside it.
The fault suite's run with seed 9890 met such a write, and failed because [its checker did not know of the rewriting](../test-changes.md#the-checker-lets-a-server-take-rejected-changes-out-of-a-write).

**Cost.** A kept edit leaves up to two marks for each item that it changes, for at most 256 items, and one for the field. They count against the quotas, and do not expire. A write on top of such a change begins a batch of its own, since it reads its record.
Until the feed brings that write, its device still shows the item as it was written.

**Review.** In an array and in JSON, the rejected quantity was typed again or applied by an operator before a colleague removed the item, and it rightly stayed.
But the fix [can take out a change that should stay](applied-change-is-taken-for-a-rejected-one.md), if the item has come by that form in another way. That takes a rejection, the same form twice and a removal, so it is rarer than the old bug, and the fix stands.
