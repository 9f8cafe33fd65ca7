# A word that is cut for the second time stays, in a race behind a lens that spells it otherwise

**How it showed.** As [before](word-cut-again-in-a-race.md), Bo cut a word in an edit that was rejected, wrote it again and cut it again, and had missed an edit of Ana's. But his version shows the notes in capitals. The word stayed.

**Cause.** Ana's text has no "LEAKS", so nothing shows that the record had the word all along. The same holds if her text is over 2 KiB and eight times his.

**Fix.** The second cut keeps a cell of its own unless an unseen addition has the very word, or the colleague's cell shows that the record lacked it. A cell shows nothing if a lens may spell it otherwise, if it is too large, or if it still waits to be merged.
Words and members that are typed in such a race no longer count as shared, which had made a conflict of typing one and deleting it. [The lens judges the cut when its conflict is read](respelled-word-written-anew.md).
A write with no base leaves no addition, so a take-back is also judged against the last plain cell that it has missed.

We played 6,000 random races of three tablets for texts and for sets, with rejected edits and without. No piece stayed in silence, where one in 1,000 had if edits were rejected. Needless conflicts became no more common, and far rarer in sets.

**Test.** `TestAWordThatIsCutAgainGoesThoughAColleagueHasWrittenMeanwhile`, `TestAWordThatIsCutAgainGoesThoughAColleaguesWriteLacksIt` and `TestToTakeBackARespelledPieceIsAConflictOnlyIfAColleaguesGoes` in `model/lens/additions_test.go`, and the stories "a text whose words a lens spells otherwise" in `spec/vectors/lenses/contests.yaml`.

**Cost.** In a race behind a lens, each word that is typed and deleted keeps a cell. If a colleague has added the same piece under another spelling, hers goes and she is told, where it used to stay.
Past 32 unseen cells of the writer's own version, to delete a word that was just typed can be a needless conflict. So it could, rarely, if the word repeats, until [a later fix](cut-apart-is-judged-as-one.md). Nodes and devices must upgrade together.

**Review.** With the conditions on a cell taken out, the tests fail, and so does the last without the rule for a write with no base. A second reader played over 1,600 random races of three tablets in two spellings, half of them with rejected edits, and two thirds with additions of 1,500 or 7,000 bytes. A word stayed in silence only with the largest additions, once the text had [forgotten one](word-cut-again-far-behind.md), and that has since been fixed.
