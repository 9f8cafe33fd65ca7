# To remove one item and add an unrelated one was a conflict

**Found by** an independent test of the later fixes.

**How it showed.** In a draft, Ana removed a valve from a map and added another. She also removed the step "Drain tank" and added the check "Paint tank". Each was a conflict, with no race.

**Cause.** [The rule that recognises a reworded drag](dragged-and-reworded-item-loses-its-photo.md) at first took too little likeness for one.

**Fix.** It now needs most of the words.

**Test.** "a removal beside an unrelated addition is no conflict" in `lab/bugs/hidden-values.test.js`.
