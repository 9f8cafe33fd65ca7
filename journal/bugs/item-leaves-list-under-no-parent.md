# A rule that reads `parent` refuses an item's rightful removal by an old app

**How it showed.** A rule let only a job's owner delete its readings. The owner's old app removed one by clearing its `job`, and was refused. This came with [the fix that made that a delete](old-app-gets-round-rule-on-list.md).

**Cause.** The delete was tested with both of the op's parents, as a move is, and the second does not exist.

**Fix.** It is tested only with the parent that the item leaves.

**Test.** "an item that leaves its list for none is judged with the parent that it leaves" in `spec/vectors/rules.yaml`, for Go and for the SDK.

**Cost.** None.

**Review.** I gave the item to a parent that does not exist. Its owner was allowed, and another writer refused. That is now part of a story.
