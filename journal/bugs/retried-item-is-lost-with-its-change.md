# A retried addition adds nothing if the pending change to its item is rejected too

**How it showed.** In a review of [the fix for a doubled item](retried-item-is-doubled.md). Ana's addition of a saw is rejected, and she retries it while her change to the saw is pending.
The change is rejected too. The retry is applied, and there is no saw.

**Cause.** The retry left the saw out, since the pending change would bring it along. Nothing made sure that it did.

**Fix.** The retry now carries the item as a change of its own, to the fields that the pending changes have left alone. That changes nothing if the item is there, and brings it along, as a conflict, if it is not.
If they have left no field alone, it repeats them. That has since given way to [a retry that waits for the change](retried-item-is-taken-for-an-equal-one.md), which has neither cost below.

**Test.** "a retry adds its item after all if a pending change that … is rejected too" in `js/client/test/restores.test.ts`.

**Cost.** If a colleague changes one of those fields before the retry arrives, the retry puts it back, with a conflict. Where it repeats the pending changes, the item has their values although they were rejected.

**Review.** On a real node we tried chosen and derived ids, with a key and without, a pending change that is applied or rejected, and a colleague who adds an equal or a different item first.
The item always came. But if the colleague's had the same id, [the retry lost its other fields](retried-item-yields-to-a-twin.md), which is fixed. If it was equal, [the two become one](retried-item-is-taken-for-an-equal-one.md), which has been fixed since.
