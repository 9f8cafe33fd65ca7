# A Go device showed a record without an edit that it had overtaken

**How it showed.** A fault run with moves broke P2 and P6 in one read, with seed 11303. A device had sent an update to a space that the record had left. The edit was forwarded, and the record came back first.
The device showed it there without the edit, until that had caught up. Nothing was lost.

**Cause.** A record that arrives just as its old copy left is shown at once, with the edits that the old copy showed. The old copy was in another space, and had never shown this edit.

**Fix.** If the space has logged such an edit and it has no verdict yet, the record is withheld until it has one, as for any edit that is on its way. The SDK refuses an update of a record that it does not have.

**Test.** `TestARecordThatOvertakesAnEditIsNotShownWithoutIt` in `client/moving_view_test.go`.

**Cost.** Such a record is hidden for as long as the edit is held up.

**Review.** The test fails with the fix undone. We also queued a second edit behind the held one, edited the record while it was withheld, moved it on again, and had the edit rejected.
The record never showed without an edit that was still to be applied, and each time it showed again, with the right value, once the edit was decided. No fault run was made for this review.
