# A word that a held edit removed is there twice if its author has typed it again

**How it showed.** "Seal is worn" became "Seal is" in an edit that was held, and then "Seal is badly worn". Once the rule had been mended, the text read "Seal is worn badly worn".

**Cause.** The second edit met a text that still had the word. The merge keeps one copy if the new words begin with the old ones, and else both. The held edit [leaves a word that was put back](held-edit-undoes-what-was-put-back.md), and its marks do not say which happened.

**Fix.** The leader looks at the record when it proposes the held edit again. If that has a copy of the word for each in the edit's base and each that has been [added since](rejected-words-taken-back.md), no merge has kept one for two, and the held edit removes its own.
Of 1,000 random backlogs, those with a word too many fell from 116 to 6, each of which has a conflict, and none lost a word. To go by the word's neighbour, as we first tried, lost a word in 8.

That counting has since been replaced by [a fix that follows the later writes](held-word-repeated.md), and so has its cost.

**Test.** "a word is typed again after another" and "a word is typed again key by key" in `TestAHeldEditUndoesNoLaterChangeOfItsDevice`, and `TestAHeldEditEndsWithThePiecesThatItsDeviceLastShowed`, in `internal/shard/space/overruled_test.go`.

**Cost.** A read of the record for each held write to a text, and up to 1,024 digests in the command. The run of a held edit has a new field for those.

**Review.** We played backlogs in which words repeat, later edits are held too, and some are made in another version. The counting could not speak for those, by its own account, so we replaced it. The two stories of this entry still pass, and fail with the marks alone.
