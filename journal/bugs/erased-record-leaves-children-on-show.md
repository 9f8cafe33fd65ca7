# A device shows the children of an erased record without it

**How it showed.** In the promise check's main run, with seed 8510, once an allowance for the children of withheld records had been taken out. Four devices showed 13 photos without their jobs, for up to 5 s.
Each job had been erased, and each device was behind. Nothing stored is wrong, and the photos had gone before those devices finished their sync. The allowance had hidden this all along.

**Cause.** An erasure turns the record's earlier ops in the log into purges. A device that is behind applies those in order, so it drops the job at the first op that it had missed, and each child only at that child's own, or at the erasure.
A child that only a pending edit has made stays until its verdict, since the SDK hides such a child only if its parent has moved (`hasGoneWithParent`). The Go client has not been tried.

**Fix.** None yet. The audit that found it tried none.

**Test.** `lab/bugs/erased-record-leaves-children-on-show.test.js` has both cases, which are expected to fail. Until they pass, `outlasts` in `lab/promises/check.mjs` lets this case through.

**Cost.** None.
