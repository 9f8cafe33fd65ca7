# A lost addition that was sent again vanished, if a colleague had added an equal item and changed it

**How it showed.** In a review of [the fix for an item that was there twice](resent-item-meets-its-own-change.md). A restore loses Ana's saw. Bo adds a saw of his own, and marks it as worn. Ana's `resend()` is applied, and adds nothing.

**Cause.** That fix took any changed item with the same id for the lost one. The id comes from the item's first content, so Bo's has it too.

**Fix.** The item is left out only on [proof that the device's own change brought it along](retried-item-is-doubled.md).

**Test.** "a lost addition is not taken for a colleague's like item, which they have changed" in `js/client/test/restores.test.ts`.

**Cost.** Without that proof, [the item is there twice](item-is-doubled-for-want-of-proof.md) again.
