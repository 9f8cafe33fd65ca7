# A queued edit of release 0.1 lands on an item that was added after the upgrade

**Found by** an independent test of the later fixes.

**How it showed.** A valve was marked as leaking, offline, and removed by a colleague. A new pump in the same room got the mark, with no conflict. Release 0.2 does the same.

**Cause.** By the code, `pairWithPresent` takes one shared value for a match, and does not doubt it.

**Fix.** An item that the array did not have at the upgrade is never matched by likeness, unless it has the id that the author herself gave it. For a record that has moved since, the start of its history stands for the upgrade.

By reasoning, an item that took the removed one's place while release 0.1 still ran cannot be told from a rewording of it, since that release kept no ids. It is matched if it shares a value.

**Test.** `lab/bugs/upgraded-edit-lands-on-a-newer-item.test.js`, which needs `SHAPESHIFT_OLD`, and `TestAnItemThatCameAfterTheIDsWereGivenIsNotMatchedByLikeness`.

**Cost.** None.
