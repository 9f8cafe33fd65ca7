# A write to a sum that did not translate is added to the hidden figure, if another edit is pending

**How it showed.** One version held a figure that was too large for the int of another, which showed a stand-in of -29 and marked it as untranslated. Somebody there who had seen everything wrote -7. With no edit pending she read -7, and with one pending she read about -9 × 10^15. One of 10,000 random histories of a sum showed it.

**Cause.** A write on top of a pending edit is a difference, since its base may come from an edit that is rejected. The fold adds that difference in the units that hold the real figure. With nothing pending, the write replaces the figure.

**Fix.** None yet, and nothing has been tried. The addition does count in full, so nothing is lost, but law 9 says that the two writes read the same.

**Test.** `TestAWriteOnTopOfAnUntranslatedSumReadsAsWritten` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
