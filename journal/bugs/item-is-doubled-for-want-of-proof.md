# An addition that is made again doubles an item, if the device cannot prove that a change brought it along

**How it showed.** It is what [the fix for a retry](retried-item-is-doubled.md) leaves. An addition to an array that a version shows as a list is rejected or lost, and a later change brings the item along. If that change
was a colleague's, or if its conflict has been dismissed, `retry()` or `resend()` leaves the array with the item in both forms. Nothing is lost.

**Cause.** The item's id is made from its first content, so the record does not say whether it is this item or an equal one that somebody else added.

**Fix.** To leave the item out without proof was tried, and [lost an addition in silence](lost-addition-is-taken-for-a-colleagues.md). So the proof is now kept where there is one, and otherwise somebody is told.

- The SDK keeps a dismissed conflict over an array, hidden, while an edit to its record is rejected or set aside. The item is then not doubled.
- A colleague can have changed only an addition that a restore then lost. The server [marks such a change as it does a removal](item-removal-overtakes-its-addition.md), and the later addition is a conflict.
- If an admin applies the rejected addition, the server looks whether the list has that id, and if so the addition is a conflict.

In the last two cases the item is there in both forms, and to keep the losing side leaves only the changed one.

**Test.** "a retry adds no item twice once the conflict of its change has been dismissed" in `js/client/test/restores.test.ts`, "an item that came along" in `internal/shard/space/reordered_test.go`,
and "an addition that an admin applies is a conflict if its item is there already" in `js/client/test/doubts.test.ts`.

**Cost.** An admin's request that adds such an item is decided alone, with a read of its record. It is a conflict even if the item that is there is only alike, and it is listed against each write to the list that the rejected edit had not seen.

**Review.** On a real node we tried a retry, a retry after a dismissal, and an admin, for an old app and a new one, with a key and without. It holds for the new app. [The old app's item was still doubled](old-apps-item-is-doubled.md), which is fixed but for one case.
