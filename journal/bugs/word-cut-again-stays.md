# A word that is cut for the second time stays, if the first cut was rejected

**How it showed.** Bo cut a word from some notes that a lens converts, and that edit was rejected. Before he learned that, he wrote the word again and cut it again. Both edits were applied, and the word stayed. A member of a set does the same. A random history showed it.

**Cause.** Behind a lens, an addition and its removal become one cell that changes nothing, so that [a colleague's equal addition stays](undo-through-a-lens-removes-addition.md). That is wrong if the record had the word all along.

**Fix.** A write that removes what its author's last cell added keeps a cell of its own, if its author has missed nobody's write. There is then no colleague's addition to spare. To type on or back within a word does not count. [The case with a race](word-cut-again-in-a-race.md) came later.

**Test.** `TestAWordThatIsCutAgainGoesThoughItsFirstCutWasRejected` in `model/lens/additions_test.go`. Go, TypeScript and the reference play the random histories of `model/lens/lenstest/words.go`.

**Cost.** Behind a lens, one more cell each time that a backlog cuts a word which it has added, until a plain write ends the chain. Nodes and devices must upgrade together.

**Review.** With the fix taken out of TypeScript, no test failed. There is now a story for it, on which Go, TypeScript and the reference agree. We went on to the case with a race.
