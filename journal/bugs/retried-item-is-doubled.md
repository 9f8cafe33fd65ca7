# The retry of a rejected addition doubles an item that a later change has brought along

**How it showed.** By looking for siblings of [the same bug after a restore](resent-item-meets-its-own-change.md), and then in a test. A version that shows an array as a list adds an item, and changes it. The addition is rejected,
and the change brings the item along. A retry of the addition leaves the array with the item in both forms. An addition that a restore lost would do the same, if it reached the server just after a colleague's change that its device had not received.

**Cause.** The item's id is made from its first content, and the merge takes two new items with one such id for two that are merely alike.

**Fix.** A retry leaves the item out if the device has proof that its own change brought it along. While that change is pending, the proof is that the server's copy lacks the item. Between the news of a restore and the download, the pending change has to suffice. Afterwards it is the change's conflict, which has what the record held.
Without proof [the item was still doubled](item-is-doubled-for-want-of-proof.md).

**Test.** "an addition is retried when the change to its item …" in `js/client/test/restores.test.ts`.

**Cost.** If the change is still pending, and a colleague's equal item reaches the server before it and unseen, the addition is taken for that item. Such a retry has another base than the rejected edit. If an admin applies that edit again too, the server does not see that the two writes to the array are one.

**Review.** Its tests fail without the fix. We tried two equal items with either one changed, a second like item that the device had added and changed since, and a pending change that is then rejected.
The last [lost the addition in silence](retried-item-is-lost-with-its-change.md), and is fixed.
