# An item is doubled if a third restore loses its addition and the change that once came before it

**How it showed.** In `make promises-restores-3 SEED=9050`, as D43 in the final state. A restore lost an addition, and a change to the item brought that along. The addition was sent again, and a second restore lost the change, so the addition added its item after all.
A third restore lost that too. The app sent both edits again, in the order in which they had been applied, and the job had the item twice.

**Cause.** An addition [looks for its change](second-resend-doubles-an-item.md) among the edits that are sent again before it only if an item has been left out of it. The second restore had put the item back, and with that the note was gone.
There is none either if the app sends the addition again while the change is set aside.

**Fix.** The note stays, as an empty list. A change also counts if it was made later than the addition, by the device's clock. As before, the item is left out in the end only if the change proves to have met none.

**Test.** "an item is there once if its addition is sent again before a second restore, and a third loses both", and the same with "after", in `js/client/test/restores.test.ts`.

**Cost.** After any further restore such an addition waits for the edits before it.

**Review.** We played 64 stories of six restores with a scripted server. The addition was sent again, or left aside, after each of five, and the change was made at the same instant or later. The device showed the item once at the end of each. We found nothing.
