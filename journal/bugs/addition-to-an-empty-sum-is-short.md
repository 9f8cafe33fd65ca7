# An addition to an empty sum was short by the default of other units

**How it showed.** Single items had a default of 29, and boxes of 12 had none. Ana saw no boxes and wrote 20, while an old app made the sum -100. It came to 111, and not 140, with no conflict. A long run of the laws found it.

**Cause.** To add in finer units, the fold translates the author's base. An empty base became the default there, so the addition was taken to start from 29.

**Fix.** If the sum has a value by now, an empty base counts as 0 in the author's own units.

**Test.** The story "an addition to an empty sum starts from 0, and not from the default of other units" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play, and `TestLawsOnSums` in `model/lens/laws_test.go`.

**Cost.** Nodes and devices must upgrade together.

**Review.** Without the fix in Go, the vector fails. We cleared a sum in items, boxes and pairs of boxes, with and without a default, and raced additions from every two of those versions. The later addition always counted in full.
