# A connected device is not told that its held edit was refused

**Found by** an independent test of histories under faults.

**How it showed.** A broken rule held Ana's edit, and the mended rule refused it. Her tablet listed it as `rule_undecided` until it next connected.

**Cause.** The refusal logs nothing, and devices asked about held edits only on connecting.

**Fix.** After each change of the catalog, both clients ask again, after waits of 1, 4, 16, 64 and 256 seconds.

**Test.** `lab/bugs/moves-and-repeats.test.js`. The Go client's is `TestAChangeOfTheCatalogHasHeldEditsAskedAbout`.

**Cost.** An edit that stays held is sent five more times for each change of the catalog.
