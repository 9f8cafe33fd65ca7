# A word that is cut for the second time stays, if its author has missed over 16 KiB of additions

**How it showed.** As [before](respelled-word-cut-again.md), Bo cut a word in an edit that was rejected, wrote it again and cut it again. He had missed 4,000 words of Ana's. The word stayed, and there was no conflict. His rejected cut was still listed.
The opposite happens too. If Ana has added the same word under another spelling, and a third write keeps his two apart, his cut takes hers in silence.

**Cause.** An addition that the text has forgotten stands for any word. So the word could be Ana's, and his two writes became one cell, which left it alone. If they stayed apart, no lens could find her word in a forgotten addition, and [the rule for those](word-written-anew-long-ago.md) spared a word that he had added himself.

**Fix.** A text now [remembers a stray](retried-word-is-there-once.md), which is a write on top of an edit that the record may lack. After one, a forgotten addition no longer joins Bo's two writes, so his cut is made, and the author of that addition is told.
A take-back that stays apart for any other reason is also a conflict, if it has missed a forgotten addition that a lens may spell otherwise. To type a word and delete it in a race with a large paste is still one cell, with no conflict.

**Test.** `TestAWordThatIsCutAgainGoesThoughTheTextHasForgottenAnAddition` and `TestToTakeBackARespelledWordThatTheTextHasForgottenIsAConflict` in `model/lens/additions_test.go`. Go and TypeScript play `LongWordsHistory`, since a vector would need 16 KiB of words.

**Cost.** Most of these conflicts are needless. They take a lens, over 16 KiB of missed additions, and either a rejection or a colleague's write in the middle of the backlog. If over 512 words have been added, the merge matches none of them.
It then takes the word that Bo typed again for a second copy, and the first stays, as his rejected cut left it, but with the conflict. Nodes and devices must upgrade together.

**Review.** Both tests fail without the fix. We played 900 new backlogs that type and delete words behind 20 KB of a colleague's. No word stayed or went wrongly in silence. There was no conflict in the colleague's version, or in a plain race through a lens.
Through a lens there was one in 131 of 150 that another write had interrupted, and in 54 of 150 with rejections. Without the fix those had none and ended rightly, so the cost is as the entry says.
