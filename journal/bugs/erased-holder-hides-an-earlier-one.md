# An erasure answers 200 if an item's last holder but one has been erased

**How it showed.** A photo of an extracted array went from one job to a second. That job moved to another space, gave the photo to a third, and was erased with `reserve`. The erasure of the third then answered 200, though the first job's log and feed still had the photo. The same happened within one space once a photo had had more than 16 holders.

**Cause.** [An item's row](erasure-hides-a-former-holder.md) lists only so many holders, and only those of one space. The check stopped at a holder that had been erased, and did not ask from whom that one had had the item.

**Fix.** A row also has the id that the item had with each holder. The check goes on to that holder's row for the item, here and in the spaces from which the holder came.

**Test.** `TestAnErasureLooksPastTheHoldersThatHaveBeenErased` in `internal/edge/api`.

**Cost.** 33 more bytes for each holder in a row, and the question between nodes names items as well as records.

**Review.** Its test fails if the check stops at an erased holder. We ran 150 random stories in which five jobs pass two photos round, move among three spaces and are erased with `reserve`. None of over 500 erasures answered 200 while a former holder was left, and none that did left its photo in a log. The stories had no derived ids or namesakes.
