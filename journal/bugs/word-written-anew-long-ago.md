# A word that was written anew is cut in silence, if over 16 KiB have been added since

**How it showed.** Cy cut "leaks", and Ana wrote it again and then 4,000 more words. Bo, who had seen none of this, cut "leaks" too. It went, and Ana was not told. No lens is needed.

**Cause.** A text remembers the words of its latest additions, up to 16 KiB. An older addition no longer says which words it had, so Bo's cut looks like that of the copy which he saw.

**Fix.** A word can have been written anew only if somebody has cut one. So a text also remembers its last cut, and the last one that this cut's author had missed. A write that has missed both a cut and a forgotten addition is a conflict, if it removes a word that its own backlog did not add.
That compares no words, so it holds behind any lens. The additions that a write has missed now have 16 KiB of their own, or a long backlog would make the text forget them and then meet this rule.

To take a forgotten addition for any word would have made a conflict of every cut that races with a large paste. To remember more would only have moved the limit.

**Test.** `TestToCutAWordThatWasWrittenAnewLongAgoIsAConflict` and `TestACutInABusyTextIsNoConflictIfNoWordCanHaveBeenWrittenAnew` in `model/lens/additions_test.go`. Go and TypeScript play `LongWordsHistory` of `model/lens/lenstest/words.go`.

**Cost.** For somebody who has missed a cut and over 16 KiB of additions, or those of more than 64 writers, to remove an older word is a conflict although it merges. Nearly all of those are needless, and the reference does not model them. The colleague who is named is the author of the latest forgotten addition, who may not be the one who wrote the word.
A text keeps up to two more shares, and after a race up to 32 KiB of additions. Nodes and devices must upgrade together.

**Review.** The test fails without the fix. In 2,500 random histories, three people cut and added the same few words, with and without a lens, before a fourth who had seen nothing cut some. Each was played with a short addition in between, and with one of 17,000 bytes. All 384 that had a conflict with the short one had one with the long one too. Go and TypeScript agree on histories that reach the new rule. HTTP writes and rejected edits were not tried.
