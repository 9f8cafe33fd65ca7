# A word that is cut for the second time stays, if the first cut was rejected and a colleague has written meanwhile

**How it showed.** As [before](word-cut-again-stays.md), Bo cut a word in an edit that was rejected, wrote it again and cut it again. This time he had missed an edit of Ana's to the same notes. The word stayed. Bo was told of the rejection, but not that his second cut had no effect.

**Cause.** His last two writes become one cell that changes nothing, so that an equal addition of Ana's would stay. Only a lens can tell whether the record's copy is hers, and applying an edit runs none.

**Fix.** None yet. To keep every such removal apart made the word go, but a take-back then removed a colleague's addition, which is worse and far more common. The additions that a text remembers would often tell, but a device folds its pending edits without them, so they may not decide a value.

**Test.** `TestAWordThatIsCutAgainGoesThoughAColleagueHasWrittenMeanwhile` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
