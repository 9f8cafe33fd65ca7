# A word that was written anew under another spelling is cut by somebody who had not seen that

**How it showed.** A new version shows notes in capitals. Cy cut "LEAKS" there, and Ana wrote it again. Bo, who had an old app and had seen neither edit, cut "leaks". It went, and Ana was not told, as she would have been with no lens.

**Cause.** Applying an edit runs no lens, so it cannot tell that the two are one word.

**Fix.** None yet. [The fix for sets](respelled-member-put-back.md) does not carry over as it is, since a text repeats its words: to cut one "the" would conflict with whoever had added another. The conflict would have to hold the colleague's whole text too, at each keystroke that races. We have not tried that.

**Test.** `TestToCutARespelledWordThatWasWrittenAnewIsAConflict` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
