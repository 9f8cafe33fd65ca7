# A small held edit to a text is rejected as too large after its record has moved

**How it showed.** In the promise check's clashes with seed 9964, episode 33, which needs no faults. A device wrote a text on top of its own held edit, and the record moved. The held edit was rejected as `too_large` and kept, which is not a ground that P3 allows for so small an edit.

**Cause.** It has not been traced. It appears to be [the cost of an earlier fix](held-word-repeated-after-a-move.md).

**Fix.** None yet, and none has been tried.

**Test.** There is none in `make test`. `node lab/promises/clashes/run.mjs --nodes 1 --faults none --seed 9964 --episode 33` shows it.

**Cost.** None.
