# A word that is cut for the second time stays, if the first cut was rejected

**How it showed.** Bo cut a word from some notes that a lens converts, and that edit was rejected. Before he learned that, he wrote the word again and cut it again. Both edits were applied, and the word stayed. A member of a set does the same. A random history showed it.

**Cause.** Behind a lens, an addition and its removal become one cell that changes nothing, so that [a colleague's equal addition stays](undo-through-a-lens-removes-addition.md). That is wrong if the record had the word all along.

**Fix.** None yet. We kept every such removal in a cell of its own, and the word went. But a take-back then removed a colleague's addition, which the vectors and the laws forbid. And since each keystroke replaces the word that the last one made, typing would add a cell for each. Still to try: mark a cell whose first write was on top of a pending edit, and keep apart only the removals of whole words or members from such a cell.

**Test.** `TestAWordThatIsCutAgainGoesThoughItsFirstCutWasRejected` in `model/lens/known_test.go` is expected to fail.

**Cost.** None.
