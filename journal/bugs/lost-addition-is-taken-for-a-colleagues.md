# A lost addition that was sent again vanished, if a colleague had added an equal item and changed it

**How it showed.** In a review of [the fix for an item that was there twice](resent-item-meets-its-own-change.md). A restore loses Ana's saw. Bo adds a saw of his own, and marks it as worn. Ana's `resend()` is applied, and adds nothing.

**Cause.** That fix took any changed item with the same id for the lost one. The id comes from the item's first content, so Bo's has it too.

**Fix.** The item is left out only on [proof that the device's own change brought it along](retried-item-is-doubled.md).

**Test.** "a lost addition is not taken for a colleague's like item, which they have changed" in `js/client/test/restores.test.ts`.

**Cost.** Without that proof, [the item was there twice](item-is-doubled-for-want-of-proof.md) again.

**Review.** Its test fails if any item with the id counts as proof. We tried a like item that the device itself had added and changed after the rejection, and both were kept.
The proof from a pending change was not enough, since [that change may be rejected](retried-item-is-lost-with-its-change.md). That is fixed.
