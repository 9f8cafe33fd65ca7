# A respelled word that was written anew is cut in silence, if the colleagues' texts are far larger than the cutter's

**How it showed.** As [before](respelled-word-written-anew.md), Cy cut "LEAKS" and Ana wrote it again, but she also wrote a thousand more words. Bo cut "leaks" from his two. It went, and Ana was not told.

**Cause.** The conflict must hold her text for the lens to judge it, and a write may store only 2 KiB and eight times its own size. A text for which there is no room is passed over.

**Fix.** A conflict with no room for her text holds only the words that are at risk in it: those that were added unseen, and of which the text has fewer other copies than the write cuts words.
It is shown if the lens says that the write has cut more copies of one than those others. If even these words have no room, it is shown unchecked.
An earlier attempt showed the conflict whenever the numbers of words said that somebody had cut one, which made a conflict of an ordinary cut.

[Another rule](word-written-anew-long-ago.md) covers the additions that a text has forgotten.

**Test.** `TestToCutARespelledWordThatWasWrittenAnewIsAConflict` and `TestToCutAnotherCopyOfARespelledWordIsNoConflict` in `model/lens/additions_test.go`.

**Cost.** A cut that races behind a `convert` may store up to 32 KiB more, and less for the later ops of an edit. If the large text was last written in another version than the addition, its other copies cannot be counted, and to cut a word that a colleague has also added is a needless conflict.
The reference allows that conflict. Nodes and devices must upgrade together.

**Review.** With the words at risk taken out, the test fails. A second reader played over 1,600 random races of three tablets in two spellings, half of them with rejected edits, and two thirds with additions of 1,500 or 7,000 bytes. A colleague's word went in silence only with the largest additions, once the text had [forgotten hers](word-cut-again-far-behind.md).
