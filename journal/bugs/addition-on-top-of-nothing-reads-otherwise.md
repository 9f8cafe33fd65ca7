# An addition on top of a pending edit gives other versions another reading, if a lens has made a figure of an empty sum

**How it showed.** In two of 3,000 random histories of a sum, both with arbitrary lens functions, as a breach of law 9. The finer units had been cleared, and the lenses still gave the writer a figure. The writer read what it wrote,
but other versions read differently than if the write had not been on top of a pending edit. It has not been seen with lenses that undo each other.

**Cause.** A write on top of an empty slot merges in its own slot alone, so that it counts the empty sum as 0. One that is not on top also merges in the finer units.

**Fix.** A sum that was cleared has no remainders, so a write that is not on top no longer merges in the finer units either. An earlier attempt had both do so, but an addition of one box on top of a rejected write of five then gave six, and not one.

**Test.** `TestAnAdditionOnTopGivesOtherVersionsTheSameThoughALensMakesAFigureOfNothing` in `model/lens/sums_test.go`. `TestAnAdditionOnTopOfARejectedOneStartsFromASumThatWasClearedInFinerUnits` has the case that the earlier attempt broke.

**Cost.** Nodes and devices must upgrade together.

**Review.** No law was broken in 1,400 new random histories of a sum, two thirds of them with arbitrary lens functions.
