# An erasure can be refused for an item of which it would leave nothing

**How it showed.** A job had a photo from another, moved to a second space, and gave the photo on. Its erasure was refused, since the first job's history has the photo. But that photo does not go with it. By reading, the same 422 comes if the log has long dropped the values, or if the move was rejected and that edit is no longer kept.

**Cause.** [The check](erasure-hides-a-former-holder.md) knows that a record has had an item, and not whether the item's values are still there. Nor does an earlier space learn that the item was given on.

**Fix.** None yet. We worked through two designs, and built neither. To tell the earlier space which items were given on would answer 200 wrongly if an item came back by way of that space, since the positions of two spaces cannot be compared. To search the holder for the values needs what [the trial of cutting an item out](moved-item-outlives-erasure.md) lacked: a way to know the item in an old app's writes. A needless refusal is the safer mistake.

**Test.** `TestAnErasureIsNotRefusedForAnItemThatWasGivenOnInALaterSpace` in `internal/edge/api/known_test.go`, which is expected to fail.

**Cost.** With `reserve` the record is erased all the same. The answer is still 422, and `erase again` counts it as failed.
