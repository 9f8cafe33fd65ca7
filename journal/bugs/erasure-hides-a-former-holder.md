# An erasure answers 200, though an item's former holder keeps its values

**How it showed.** A photo of an extracted array was given to a second job, which was then erased. The erasure is meant to be refused, since [the first job's history keeps the photo](moved-item-outlives-erasure.md). It answered 200 if either job had moved to another space, if a third had a photo with the same id, or if the request said `reserve`, as `erase again` does.

**Cause.** The check read the notes that lead late edits to an item. Those are in one space, go when a record leaves it, and have a bounded size. It also ran only before the erasure, and only without `reserve`.

**Fix.** An item that moves has a lasting row, under the record that had it last, which lists its former holders. An erasure reads those rows in every space that its records have been in. It does so before it begins, unless it has `reserve`, and always when it is done. If a holder is left then, the answer is 422, and says that the record has been erased and where the values remain. A repeat gets the same until that holder is erased.

**Test.** `TestAnErasureFindsAnItemsFormerHolderWhateverHasHappenedSince` and `TestAnErasureSaysThatAnItemIsInAnotherRecordsHistory` in `internal/edge/api`.

**Cost.** A space keeps a small row for each item that has moved, for good. Where arrays are extracted, an erasure takes two more reads in each of its spaces. `erase again` fails for such a record, though it erases it. The check [errs towards 422](erasure-refused-for-an-item-that-is-gone.md): it does not know that the log has dropped the values, or that the record is a namesake of the one that had it.

**Review.** Both tests fail without the check. A photo that was given to a job made in the same edit was found, and so was the target of a rejected move. Three things were wrong, and are fixed: [a 200 once a holder in between had been erased](erased-holder-hides-an-earlier-one.md), [advice that destroyed a namesake](refusal-names-a-holders-namesake.md), and [rows that no quota counted](moved-items-escape-the-quota.md). [The needless 422](erasure-refused-for-an-item-that-is-gone.md) was fixed later.
