# A word that a held edit added is there once, although its author wrote it twice

**How it showed.** "Seal is worn" became "Seal is very worn" in an edit that was held, and then "Seal is very very worn". Once the rule had been mended, the text had one "very", and nobody was told. Of 500 random backlogs over six words that often repeat, 14 lost a copy and 8 had one too many, in silence. None did if the words were distinct.

**Cause.** The held edit is merged after its device's later ones, as if somebody else had made those. Two people who add one word in one place mean one copy, but one person who adds it twice means two. The marks of what later edits did also know a word only by its number and its neighbours.

**Fix.** None yet. [To count the copies in the record](retyped-word-stays-twice.md) mends a held removal, but it changed none of the 14 losses. It also says nothing if the device had an earlier edit held, if the record has moved, or if another version has since added words through a lens.
Still to try: keep the last text that the device showed, and apply the difference between that and what its later edits alone make of the base. That needs a row that holds a value, and so must follow moves and erasures.

**Test.** `TestAWordThatAHeldEditAddedIsThereTwiceIfItIsRepeated` in `internal/shard/space/known_test.go`, which is expected to fail.

**Cost.** None.
