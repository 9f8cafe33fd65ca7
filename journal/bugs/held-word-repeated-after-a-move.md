# A word that a held edit added or cut is miscounted, if its record has moved since

**How it showed.** "Seal is worn" became "Seal is very worn" in an edit that was held, and then "Seal is very very worn". The record then moved to another space. Once the rule had been mended, the text had one "very", and nobody was told.

**Cause.** [The fix](held-word-repeated.md) follows the device's later writes in the log, and after a move some may be in another space's. The held edit then goes by marks, which know a word only by its number and its neighbours.
So it does if the log has been trimmed past it, if its later writes take over 64 MiB to follow, or if its two texts would make the edit too large. A word that was cut and typed again may then be there twice.

**Fix.** The old space has the held edit but not the record, and the new one has the record but not the log, so neither can compute the right text. The marks now say when they may be wrong, and the edit is then not applied.
It stays with the rejected edits, as `too_large` and with a reason, where its author or an admin can make it again.

There is a doubt if the device has written the text on top of the held edit, and that edit adds or removes a word that repeats, or one that the later writes have added or repeated. There is also one if a later write was in another version's form of the text, which the marks never covered.
We tried two narrower rules. They left a word miscounted in 22 of 600 random backlogs and in 7 of 3,000, since a swap of two words looks like a move of either. This one leaves none of 3,000.

**Test.** `TestAHeldEditIsAConflictIfItsRecordHasMovedAndItsWordsAreInDoubt` and `TestAHeldEditMiscountsNoWordInSilenceThoughItsRecordHasMoved` in `internal/shard/space/overtaken_test.go`.

**Cost.** Such an edit waits for a person, with all its fields, even where the marks would have been right. In prose that is most held edits whose text was written again and whose log cannot be followed. A later write leaves one more mark, and one for each word that repeats.
Such an edit [is now applied, with a conflict](small-held-edit-is-too-large.md).

**Review.** A second reader looked for ordinary edits that meet this rejection, and found [one with no move at all](held-edit-is-kept-without-a-move.md). Words could also [end in the wrong order](held-words-swap-after-a-move.md). Both are fixed.
In about 1% of random backlogs with a move, the text ends with a space too many. We retried kept edits from the device and as an admin, once and twice, and after a move there and back. Each was applied once with all its fields, and prose ended as the device had shown it.
But a retry of the edit in this story [still left one "very"](retried-word-is-there-once.md), which is now a conflict.
