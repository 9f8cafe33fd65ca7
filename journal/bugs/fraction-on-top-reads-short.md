# A write to a sum in fractions reads an eighth less than was written, if another edit is pending

**How it showed.** In one of 5,000 random histories of a sum, somebody who had seen everything wrote 383.312 on top of a pending edit, and read 383.187.

**Cause.** The write was joined to an earlier addition in fractions, which so moved past some additions to ints. Their lenses then dropped another fraction than before. [The fix for the opposite case](truncated-sum-is-one-off.md) covered only a write to an int.

**Fix.** That rule now holds both ways: a write that has missed nothing is not joined to an addition that one of the other kind has followed.

**Test.** `TestAWriteInFractionsOnTopOfAPendingEditReadsAsWritten` in `model/lens/sums_test.go`, and the story "nor is one in fractions moved past one to an int" in `spec/vectors/lenses/contests.yaml`.

**Cost.** One more cell for each such write, until one in fractions that is on top of no pending edit ends the chain. Nodes and devices must upgrade together.

**Review.** A second reader ran the laws on 1,800 new histories of a sum. No write in fractions read wrongly. One write to an int did, in a way that this rule does not cover, and [that has since been fixed](int-over-fractions-reads-short.md).
