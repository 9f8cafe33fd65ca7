# A word that was written anew is cut in silence, if over 16 KiB have been added since

**How it showed.** Cy cut "leaks", and Ana wrote it again and then 4,000 more words. Bo, who had seen none of this, cut "leaks" too. It went, and Ana was not told. No lens is needed.

**Cause.** A text remembers the words of its latest additions, up to 16 KiB. An older addition no longer says which words it had, so Bo's cut looks like that of the copy which he saw.

**Fix.** None yet. To take such an addition for any word would make a conflict of every offline cut in a busy text. To remember more would only move the limit.

**Test.** `TestToCutAWordThatWasWrittenAnewLongAgoIsAConflict` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
