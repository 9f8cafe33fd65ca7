# A word that is cut for the second time stays, in a race behind a lens that spells it otherwise

**How it showed.** As [before](word-cut-again-in-a-race.md), Bo cut a word in an edit that was rejected, wrote it again and cut it again, and had missed an edit of Ana's. But his version shows the notes in capitals. The word stayed.

**Cause.** Ana's text has no "LEAKS", so nothing shows that the record had the word all along. The same holds if her text is over 2 KiB and eight times his.

**Fix.** None yet. We kept the cut apart unless an unseen addition has the very word, and it went. But behind such a lens every word that is typed in a race counts as shared, so to type one and delete it again became a conflict, and the tests of intent failed.
Still to try: give such words no shares, now that [the lens judges a cut when its conflict is read](respelled-word-written-anew.md).

**Test.** `TestARespelledWordThatIsCutAgainGoesThoughAColleagueHasWrittenMeanwhile` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
