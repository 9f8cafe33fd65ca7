# A word that a held edit removed is there twice if its author has typed it again

**How it showed.** "Seal is worn" became "Seal is" in an edit that was held, and then "Seal is badly worn". Once the rule had been mended, the text read "Seal is worn badly worn".

**Cause.** The second edit met a text that still had the word. The merge keeps one copy if the new words begin with the old ones, and else both. The held edit [leaves a word that was put back](held-edit-undoes-what-was-put-back.md), and its marks do not say which happened.

**Fix.** None yet. To leave the word only if it came back after the same neighbour was tried on 1,000 random backlogs. Those with a word too many fell from 116 to 36, but 8 then lost a word, which is worse.

**Test.** `TestAWordThatAHeldEditRemovedIsThereOnceIfItIsTypedAgain` in `internal/shard/space/known_test.go`, which is expected to fail.

**Cost.** None.
