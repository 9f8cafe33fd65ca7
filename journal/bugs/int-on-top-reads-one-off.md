# An addition to an int over fractions reads one off, if it is on top of a pending edit or crosses zero

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In 12 of 200 random histories of a sum in cents, as a breach of law 9. Somebody who had seen everything wrote 26,735 on top of a pending edit, and read 26,734. The sum was 267.35, which is right, and which the lens truncates.
In one of about 13,000 histories of other sums, an addition that crossed zero read two nearer to it, where the law allows one.

**Cause.** [Only an informed cell](int-over-fractions-reads-short.md) moves the fractions so as to read as written. A write on top is one only if it follows another in its own slot, since its base may show a rejected edit. Across zero no small move gives the written figure, so none is made.

**Fix.** None yet. We made every write on top informed if it had missed nothing, which mends all 12 histories. But if a rejected edit had taken 1,000 to 999, an addition of one on top of it then read 1,000, and not 1,001. The fold cannot tell that from a lens that truncates.
We also had every addition move its slot's reading by just its difference. That left 13 histories wrong, since to join additions has already changed the reading that it starts from. To keep them apart [leaves a cell for nearly every write](int-over-fractions-reads-short.md).

**Test.** `TestAnIntOverFractionsReadsAsWrittenOnTopOfAPendingEditAndAcrossZero` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
