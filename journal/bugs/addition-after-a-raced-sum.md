# After two additions had raced, somebody wrote 1 and read a huge number

**How it showed.** Two additions overflowed an int, so the later one stood. An app that had seen this wrote 1, and read nearly 2^53. A clearing could be lost in the same way, and a lens that clamps gave wrong figures without any overflow. An addition that had replaced a clearing could also be counted twice.

**Cause.** Any two additions to one slot became one cell. But the earlier may have replaced the value that it met, where the two together merge with it.

**Fix.** Two additions become one cell only where that changes nothing. Either the catalog says that every lens only changes the units, some slot has the finest of all, and the figures are far from overflowing. Or neither write met anything unseen, which the cell now records, and it then gives its slot just the value that was written. A clearing is added to nothing, and the first addition over an empty value stays the first. Law 9 no longer steps round any of this.

**Test.** `TestAWriteAfterARacedSumReadsAsWritten` in `model/lens/sums_test.go`, and the stories "additions that are not kept as one" in `spec/vectors/lenses/contests.yaml`. `TestLawsOnSums` in `model/lens/laws_test.go` plays random histories of one sum in several units, and found three flaws in the first form of this fix. TypeScript and the reference play such histories too.

**Cost.** A cell has one more flag. Behind a lens that does more than change units, or with figures of over 10^15, each race adds a cell to the record, as it does for a text.

**Review.** With any two additions joined again, the test and the stories fail. About 10,000 more histories of one sum showed [an addition that is short by a default](addition-to-an-empty-sum-is-short.md), which is fixed, and [one that is one off](truncated-sum-is-one-off.md), which is open. Two other cases had been left, and are now fixed: [a piecewise lens that passed for a change of units](rounding-lens-is-not-noticed.md), and [an overflow on top of a rejected edit](write-after-an-overflow-on-top.md).
