# A respelled word that was written anew is cut in silence, if the colleagues' texts are far larger than the cutter's

**How it showed.** As [before](respelled-word-written-anew.md), Cy cut "LEAKS" and Ana wrote it again, but she also wrote a thousand more words. Bo cut "leaks" from his two. It went, and Ana was not told.

**Cause.** The conflict must hold her text for the lens to judge it, and a write may store only 2 KiB and eight times its own size. A text for which there is no room is passed over.

**Fix.** None yet. We tried showing the conflict unchecked whenever the numbers of words said that somebody had cut one. In a random history of 90 writers, that made a conflict of an ordinary cut, behind a lens that changes no spelling.

**Test.** `TestToCutARespelledWordThatWasWrittenAnewInALongTextIsAConflict` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
