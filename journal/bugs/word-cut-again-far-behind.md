# A word that is cut for the second time stays, if its author has missed over 16 KiB of additions

**How it showed.** As [before](respelled-word-cut-again.md), Bo cut a word in an edit that was rejected, wrote it again and cut it again. He had missed 4,000 words of Ana's. The word stayed, and there was no conflict. His rejected cut was still listed.
The opposite happens too. If Ana has added the same word under another spelling, and a third write keeps his two apart, his cut takes hers in silence.

**Cause.** An addition that the text has forgotten stands for any word. So the word may be Ana's, and his two writes become one cell, which leaves it alone. If they stay apart, no lens can find her word in a forgotten addition, and [the rule for those](word-written-anew-long-ago.md) spares a word that he has added himself.

**Fix.** None yet. To keep the two apart would remove a word of hers in silence instead. To make that a conflict would give one to everybody who types a word and deletes it in a race with a large paste, since a write does not know that an earlier one was rejected. Neither has been tried in code.

**Test.** `TestAWordThatIsCutAgainGoesThoughTheTextHasForgottenAnAddition` and `TestToTakeBackARespelledWordThatTheTextHasForgottenIsAConflict` in `model/lens/known_test.go`, which are expected to fail.

**Cost.** None.
