# An addition in cents loses one, if it has missed another or an earlier one is moved past it

**How it showed.** In a review of [the fix for sums in fractions](int-over-fractions-reads-short.md). A sum of 297.34 was counted in cents by version 2, and in tens of those by version 3. The two added in turn, each having seen everything. The sum ended a cent short, and nobody was told.
An addition in cents that raced with one in the fractions could lose a cent too, with a conflict that no addition should have. The bug is older than that fix.

**Cause.** `int(n * 100.0)` reads 297.34 as 29,733. No outcome of the merge then kept both slots exactly, so it fell back on adding in the cents, which dropped the other one. The earlier fix mended that only for an informed cell,
and a cell stops being one when an earlier addition moves past it.

**Fix.** The rule now holds for every addition to an int that is held in fractions: if those have not gained its difference, they do. That outcome loses nothing, so it is no conflict.

**Test.** `TestNoAdditionInCentsLosesOne` in `model/lens/sums_test.go`, and the story "a sum of money that a lens truncates to cents" in `spec/vectors/lenses/contests.yaml`. The reference plays `CentsHistory` too.

**Cost.** Reading such a cell may run the lenses up to 28 more times. Nodes and devices must upgrade together.

**Review.** We played 2,880 histories of 30 writes with three pairs of lenses, on sums that were negative, near zero or near a million, and with authors up to eight writes behind. No sum lost a cent, and no conflict was shown. Without the fix, sums near zero were wrong 347 times.
Near zero a write could still [read one off](int-on-top-reads-one-off.md). In three of those histories it did so although it had not itself crossed zero, as it did without the fix. Go and TypeScript agreed on 90 such histories.
