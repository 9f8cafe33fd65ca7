# The retry of a rejected addition doubles an item that a later change has brought along

**How it showed.** By looking for siblings of [the same bug after a restore](resent-item-meets-its-own-change.md), and then in a test. A version that shows an array as a list adds an item, and changes it. The addition is rejected,
and the change brings the item along. A retry of the addition leaves the array with the item in both forms. An addition that a restore lost would do the same, if it reached the server just after a colleague's change that its device had not received.

**Cause.** The item's id is made from its first content, and the merge takes two new items with one such id for two that are merely alike.

**Fix.** None yet. The fix for a lost edit was considered and not used here. It would drop the retried addition in silence if a colleague had added an equal item and changed it, which is worse than an item too many.
The record would have to say which edit an item first came from.

**Test.** `lab/bugs/retried-item-is-doubled.test.js`, which is expected to fail.

**Cost.** None.
