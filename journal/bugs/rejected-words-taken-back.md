# Taking back the words of a rejected edit removed a colleague's equal ones

**How it showed.** Bo added "Seal replaced." to some notes in an edit that was rejected, and had removed it again before he learned that. Ana had written the same words in the same place. Hers went, and nobody was told. Words that were removed and then written anew went in the same way. So did a member of a set, if a lens spelled it otherwise for the two of them.

**Cause.** Bo's base and the record hold the same words, and nothing said that they were not the same ones. A set [remembers who added each member](removal-drops-unseen-addition.md), but a text remembered only the words that a merge had kept once.

**Fix.** A text now remembers the words that each edit added. A removal is a conflict if it leaves fewer copies of a word than colleagues have added unseen. If the word may be from a rejected edit, it is also one if the remover's base has more copies than the text had before those additions. Where a lens may spell the words otherwise, all of them are counted together. `keep` puts the words back.

A first try kept a share for each edit, and took 6.6 KB for a note of 1.4 KB. Past 64 additions, two of one writer that are short and close together in the log now become one, so nothing is forgotten. [One case behind a lens](respelled-member-put-back.md) is left.

**Test.** `TestToTakeBackARejectedAdditionLeavesAColleaguesOrIsAConflict`, `TestToRemoveAWordThatWasWrittenAnewIsAConflict`, `TestToRemoveOtherCopiesOfAWordIsNoConflict` and `TestNoAppliedWordGoesUnseenAndInSilence` in `model/lens/additions_test.go`. Go, TypeScript and the reference play the random histories of `model/lens/lenstest/words.go`, which have rejected edits.

**Cost.** A text keeps a second copy of its added words, up to 16 KiB, and up to 64 stamps. A note of 300 words that were typed one by one takes under three times its size. Each write that removes a word looks through those. The SDK's core grew past its budget of 115,000 bytes gzipped, which has been raised. A removal can be a needless conflict in four cases:

- It is made on top of a pending edit, and an unseen colleague has removed one copy of that word and added another.
- The same holds behind a lens that respells the words or members, if the colleague has removed any and added any.
- It is made on top of a pending edit, by somebody who has missed over 16 KiB of new words.
- Its author saw only the first of two additions that have become one, and removes a word of that.

**Review.** Without the fix in Go, four tests fail. A word that is [written anew under another spelling](respelled-word-written-anew.md) is still cut in silence. So was one that two people had added, if [the removal came over HTTP](http-removal-of-unseen-addition.md).
