# An addition that is made again doubles an item, if the device cannot prove that a change brought it along

**How it showed.** It is what [the fix for a retry](retried-item-is-doubled.md) leaves. An addition to an array that a version shows as a list is rejected or lost, and a later change brings the item along. If that change
was a colleague's, or if its conflict has been dismissed, `retry()` or `resend()` leaves the array with the item in both forms. Nothing is lost.

**Cause.** The item's id is made from its first content, so the record does not say whether it is this item or an equal one that somebody else added.

**Fix.** None yet. To leave the item out without proof was tried, and [lost an addition in silence](lost-addition-is-taken-for-a-colleagues.md). The record would have to say which edit an item first came from.

**Test.** `lab/bugs/item-is-doubled-for-want-of-proof.test.js`, which is expected to fail.

**Cost.** None.
