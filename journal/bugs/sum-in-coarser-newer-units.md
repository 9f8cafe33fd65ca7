# A new app added a box of 12 to 29 items, and the old app read 36

**How it showed.** Version 2 converted a sum from units to boxes. A new app that had seen everything added one box, and the five loose items were gone. The same befell the loose items of a default, and those of a sum that went below zero.

**Cause.** Applying an edit runs no lens, so it guessed that the newer of two ints is the finer. [An earlier fix](sum-in-coarse-units-loses-rest.md) took every other slot to be finer, and was undone because no write then ended a chain.

**Fix.** The compiler tries each lens between two numbers on a range of figures, and the catalog says which direction rounds. An addition keeps its base if some lens rounds on the way to its slot. It goes by the catalog at the edit's place in the log, so an amendment takes effect from there on. A lens that only clamps does not round, so writes through it are plain. If a second try has boxes of another size, both are added as single items.

If a third version makes boxes into single items again, it never sees the first version's loose ones. [Each then keeps its own](loose-items-on-both-sides-of-boxes.md).

**Test.** The stories "a sum whose newer units are the coarser" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play, and `TestEveryAdditionInPacksKeepsTheLooseItems` in `model/lens/sums_test.go`.

**Cost.** A lens has one more optional member. Such a field keeps two cells, and is merged when it is read, until somebody writes the finer units.

**Review.** With no lens taken to round upwards, the stories and the test fail. We tried piecewise lenses, ratios near 1, a partition, and boxes that become single items again. Each broke it, and is now fixed: [lenses that round in other ways](rounding-lens-is-not-noticed.md), [one side of a partition](one-sided-sum-loses-its-remainder.md), [loose items at both ends](loose-items-on-both-sides-of-boxes.md) and [an item that counted as a box](one-item-counts-as-a-box.md).
