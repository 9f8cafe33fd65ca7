# An item that was entered again was doubled by the automatic retry

**Found by** an independent test of the fixes.

**How it showed.** Ana's token could not write. She added an item, saw it vanish, and added it again. When her access returned, both edits were retried.

**Cause.** [The earlier fix](automatic-retry-multiplies-a-sum.md) covered only sums.

**Fix.** Both clients note which edits were made after a forbidden one had left the screen. If one of those adds an equal item in the same place, the earlier edit stays rejected. Two equal items that were on show together are both retried. An item that is entered again with other values, or a whole record under a new id, still counts as another.

**Test.** [item-entered-again.test.js](../../lab/bugs/item-entered-again.test.js) and [access_test.go](../../client/access_test.go) fail without the fix.

**Cost.** A stored edit can have one more optional member, which earlier releases ignore. The earlier edit's other changes wait for the app to retry it.
