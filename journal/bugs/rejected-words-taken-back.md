# Taking back the words of a rejected edit removes a colleague's equal ones

**How it showed.** Bo added "Seal replaced." to some notes in an edit that was rejected, and had removed it again before he learned that. Ana had written the same words in the same place. Hers went, and nobody was told. Words that were removed and then written anew go in the same way. So does a member of a set, if a lens spells it otherwise for the two of them.

**Cause.** Bo's base and the record hold the same words, and nothing says that they are not the same ones. A set [remembers who added each member](removal-drops-unseen-addition.md), but a text remembers only the words that a merge kept once.

**Fix.** None yet. We gave every added word a share, as in a set, and this case became a conflict. But a note of 300 words, typed one by one, then took 6.6 KB for 1.4, and its shares overflowed. An ordinary removal of another word by somebody who had been away then gave two needless conflicts. Still to try: keep such shares for only the last few edits, and count one only if the text has gained no copy of its word. That would narrow the bug, and not end it.

**Test.** `TestToTakeBackRejectedWordsLeavesAColleagues` in `model/lens/known_test.go` is expected to fail.

**Cost.** None.
