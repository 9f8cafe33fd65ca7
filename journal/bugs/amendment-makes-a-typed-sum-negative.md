# An amendment turned a typed 1.2 into -9.6

**Found by** an independent test of the operator's tools.

**How it showed.** A wrong lens showed a sum of 120 cm as 12 m, and Ana typed the true 1.2. The amendment made that -9.6. Over HTTP there was no conflict.

**Cause.** The repair added her difference to the repaired figure, although only the wrong lens had ever shown her base. The same happened if her write arrived after the amendment.

**Fix.** The leader recognises a base that a replaced function showed, and that the sum never held. The figure then stands as typed if it is the true one, or if its difference would take the sum below zero. Otherwise the difference is added, as before. Unless both signs agree, that is a conflict. Our first try still gave a negative total if the figure had raced with an addition, or offered such a total in the conflict. It now offers the figure that was replaced. We did not let every such figure stand, since 13 over 12 may be an addition of 1.

**Test.** "Somebody writes a figure over a sum that a wrong lens shows" in `spec/vectors/lenses/sums.yaml`, and "a program's figure over a wrong one" in `lab/bugs/amendments.test.js`. We saw the second fail without the fix.

**Cost.** A program that adds to a wrong figure which it has read now gets a conflict for each such write, as a device does. One that gives a base of 0 gets none. A ledger's note has one more last field. A repair searches only 16 earlier states for the base, and a write that arrives after the amendment is compared only with the present cells.
