# A parted edit took effect through the next one, and its retry counted twice

**Found by** an independent check of recorded histories.

**How it showed.** A sum started from a formula, and read 10. Ana added 5 in an edit that was rejected as `parted`, and then added 1. It read 16, and 21 after her retry. A merged text got her word twice.

**Cause.** A write's base stands for the formula's value, unless its space knows of an earlier rejection. A parted edit is rejected in another space.

**Fix.** An increment always evaluates the formula. So does any other write to a record that has moved, or on top of the pending edits of an earlier launch (`model/resolve/starts.go`). We did not evaluate it for every assignment: by our reasoning, a text that somebody has rewritten would then be merged with later changes to its source.

**Test.** `lab/bugs/sums-and-formulas.test.js`, and the story "An increment starts from what the formula gives when it arrives" in `spec/vectors/lenses/sums.yaml`.

**Cost.** The first increment of such a field evaluates its formula and logs a note. A figure that is typed into a moved record has a doubt if the formula's source has changed unseen.
