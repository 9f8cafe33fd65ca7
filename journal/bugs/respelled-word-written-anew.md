# A word that was written anew under another spelling is cut by somebody who had not seen that

**How it showed.** A new version shows notes in capitals. Cy cut "LEAKS" there, and Ana wrote it again. Bo, who had an old app and had seen neither edit, cut "leaks". It went, and Ana was not told, as she would have been with no lens.

**Cause.** Applying an edit runs no lens, so it cannot tell that the two are one word.

**Fix.** [The fix for sets](respelled-member-put-back.md) now serves texts too. A cut stores a conflict with each colleague who has added words unseen in another version, which holds those words and the text that they are in.
When it is read, the lens translates the cut, and the conflict is shown only if the numbers of copies say that the colleague's has gone, as with no lens. Typing stores none, since only a cut of a word that the backlog began with counts.

[Where those texts are too large to keep](respelled-word-in-a-long-text.md), it holds only the words that are at risk.

**Test.** `TestToCutARespelledWordThatWasWrittenAnewIsAConflict` and `TestToCutAnotherCopyOfARespelledWordIsNoConflict` in `model/lens/additions_test.go`, and the stories "a text whose words a lens spells otherwise" in `spec/vectors/lenses/contests.yaml`.

**Cost.** Behind a `convert`, up to four more stored conflicts for a cut that races. Past four colleagues, the wrong one may be told. Nodes and devices must upgrade together.

**Review.** A second reader played 12,000 random races of three tablets in two spellings, half of them with rejected edits, and no colleague's word went in silence. [A long text](respelled-word-in-a-long-text.md) is now covered too. [A word with over 16 KiB of additions after it](word-written-anew-long-ago.md) was not, with a lens or without, and has a fix of its own.
