# A write to a sum that did not translate is added to the hidden figure, if another edit is pending

**How it showed.** One version held a figure that was too large for the int of another, which showed a stand-in of -29 and marked it as untranslated. Somebody there who had seen everything wrote -7. With no edit pending she read -7, and with one pending she read about -9 × 10^15. One of 10,000 random histories of a sum showed it.

**Cause.** A write on top of a pending edit is a difference, since its base may come from an edit that is rejected. The fold adds that difference in the units that hold the real figure. With nothing pending, the write replaces the figure.

**Fix.** A write to a sum whose base is the stand-in replaces the hidden figure, as a write to any other untranslated field does. Whether an edit is pending no longer matters, and nor does whether the lens has a scale. Law 9 has lost its exception for untranslated sums.

**Test.** `TestAWriteOnTopOfAnUntranslatedSumReadsAsWritten` in `model/lens/sums_test.go`, and the story "a write there replaces the stand-in that its author saw" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** Somebody may have seen a true figure that equals the stand-in, while a colleague made the sum too large. That addition used to be counted. It now replaces the colleague's figure, and is a conflict. Nodes and devices must upgrade together.

**Review.** A second reader wrote twice over a figure that was too large for an int: with a pending edit and without, with the first write rejected, and while a colleague changed the hidden figure. Both versions always read the last value, and the colleague was told. In 1,800 new histories of a sum, none broke the laws in this way.
