# A split that was rolled back still merges two texts by their parts

**Found by** the random test of saves.

**How it showed.** After the rollback, two people wrote "1 Elm, York" and "The depot" in an empty field. The result was not the later text, as it is without the split.

**Cause.** By reasoning, the lenses of withdrawn versions still cut a write.

**Fix.** **It is still open.** No fix has been tried.

**Test.** `lab/bugs/withdrawn-split-cuts-a-text.test.js` is expected to fail.

**Cost.** None.
