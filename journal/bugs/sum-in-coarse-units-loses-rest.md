# An old app's addition to a sum lost the remainder that it could not see

**How it showed.** Of 29 units an old app saw 2 boxes of 12. It added a box, and a new app took one unit. That left 40 in one order and 35 in the other.

**Cause.** A write that met no unseen one was plain, so 3 boxes became exactly 36 units.

**Fix.** An addition in whole numbers stays a difference if the last write was to a newer slot of the field, or to one with fractions. Such cells absorb each other, and a write in the finer units ends the chain. Applying an edit runs no lens, so it cannot tell when a newer int is the coarser one. That was [fixed later](sum-in-coarser-newer-units.md).

**Test.** The stories "a sum in coarser units" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** Such a field keeps two cells and not one, and is merged when it is read.

**Review.** Random additions in three units found [one more loss](sum-in-three-units.md), now fixed. The loss under a coarser newer int was reproduced, and a fix was tried that takes any other slot to be finer. It kept the remainder, but no write then ends the chain, and through a lens that clamps a value it turned a merge into a conflict. It was undone. Law 9 had stopped checking any op with such an addition. It now checks the op's other fields, and that the author reads what it wrote.
