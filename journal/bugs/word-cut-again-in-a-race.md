# A word that is cut for the second time stays, if the first cut was rejected and a colleague has written meanwhile

**How it showed.** As [before](word-cut-again-stays.md), Bo cut a word in an edit that was rejected, wrote it again and cut it again. This time he had missed an edit of Ana's to the same notes. The word stayed. Bo was told of the rejection, but not that his second cut had no effect.

**Cause.** His last two writes become one cell that changes nothing, so that an equal addition of Ana's would stay. Only a lens can tell whether the record's copy is hers, and applying an edit runs none.

**Fix.** The second cut keeps a cell of its own if the colleague's value has the piece more often than Bo's cell began with, and none of the additions that he has missed accounts for it. The record then had it all along.
A device now passes those additions on while it folds its pending edits, so that it decides the same. [A lens that spells the piece otherwise](respelled-word-cut-again.md) was fixed later.

**Test.** `TestAWordThatIsCutAgainGoesThoughAColleagueHasWrittenMeanwhile` in `model/lens/additions_test.go`, and the stories "a member that is removed again, after the first removal was rejected" in `spec/vectors/lenses/contests.yaml`.

**Cost.** In a text the colleague is told of a conflict, as she is with no lens. If her own addition is not known, as when she wrote with no base, a take-back of the same piece removes it and is a conflict, where it used to leave it. Nodes and devices must upgrade together.

**Review.** A second reader played random races with rejected edits, and broke it: the word also stayed if the colleague's write lacked it only because an edit of her own had been rejected. [That is fixed with the respelled case](respelled-word-cut-again.md).
