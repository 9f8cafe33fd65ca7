# A held edit that reorders words misplaces a later word, if the record has moved

**How it showed.** In a review of [the fix for a cut](held-words-swap-after-a-cut.md), in 32 of about 2,600 random backlogs. A held edit changed "worn seal" to "seal worn", and the next added "badly" at the end. The record moved.
Once the rule had been mended, the text was "seal badly worn", and nobody was told. None of the 32 lost or doubled a word. The three that we also played without the move were then right.

**Cause.** It has not been traced. A later write marks the words beside those that it adds. A reordering can be read as a move of either word, so the marked one is probably not the one that the held edit is taken to have moved.

**Fix.** None yet, and none has been tried. A held edit that removes a word and adds it elsewhere could be in doubt after any later write to the text.

**Test.** `TestAHeldEditThatReordersWordsKeepsTheirOrderThoughItsRecordHasMoved` in `internal/shard/space/known_test.go`, which is expected to fail.

**Cost.** None.
