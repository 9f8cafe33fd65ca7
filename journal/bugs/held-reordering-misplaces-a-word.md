# A held edit that reorders words misplaces a later word, if the record has moved

**How it showed.** In a review of [the fix for a cut](held-words-swap-after-a-cut.md), in 32 of about 2,600 random backlogs. A held edit changed "worn seal" to "seal worn", and the next added "badly" at the end. The record moved.
Once the rule had been mended, the text was "seal badly worn", and nobody was told. None of the 32 lost or doubled a word. The three that we also played without the move were then right.

**Cause.** A later write marks the words beside those that it adds, and a held edit is in doubt if it adds or removes one of those. But to swap two words is to move the one or the other, and the merges need not choose as the marks did.
The same holds if a later write moves a word, or copies one that stands beside the held edit's.

**Fix.** The marks are trusted only if no word can be paired in two ways. If the device has written the text again, a held edit that moves a word is in doubt, and is only kept. So is any held edit, if the later writes have moved
a word of its text, or have added or cut a copy of one. Writes that only append may repeat any word, since they leave one way to pair the others.

Of 2,000 random backlogs that cut, add and move words, 20 had ended wrongly in silence. A first version of the rule, which left out copies, failed in one of 15,000. This one failed in none of 20,000.

**Test.** `TestAHeldEditIsAConflictIfItsRecordHasMovedAndSoHasAWord` and `TestAHeldEditMisplacesNoWordInSilenceThoughItsRecordHasMoved` in `internal/shard/space/overtaken_test.go`.

**Cost.** More held edits wait for a person after a move: about seven in ten of those backlogs, where six had. The check looks up two marks for each word of the text, and a later write leaves one more mark, and one for each word that repeats.
Such an edit [is now applied, with a conflict](small-held-edit-is-too-large.md).

**Review.** The six stories fail without the fix. We played 1,200 new backlogs over a sentence in which words repeat, and none ended wrongly in silence. The cost is higher for such prose: of the 800 that edit within the text, 540 were only kept, where 386 had been.
Of 300 whose record had not moved, all were applied with no conflict.
