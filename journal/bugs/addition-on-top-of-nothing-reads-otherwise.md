# An addition on top of a pending edit gives other versions another reading, if a lens has made a figure of an empty sum

**How it showed.** In two of 3,000 random histories of a sum, both with arbitrary lens functions, as a breach of law 9. The finer units had been cleared, and the lenses still gave the writer a figure. The writer read what it wrote,
but other versions read differently than if the write had not been on top of a pending edit. It has not been seen with lenses that undo each other.

**Cause.** A write on top of an empty slot merges in its own slot alone, so that it counts the empty sum as 0. One that is not on top also merges in the finer units.

**Fix.** None yet. We had both merge in the finer units, which mends these histories. But an addition of one box on top of a rejected write of five then gave six, and not one. Applying an edit runs no lens, so it cannot tell the two cases apart.

**Test.** `TestAnAdditionOnTopGivesOtherVersionsTheSameThoughALensMakesAFigureOfNothing` in `model/lens/known_test.go`, which is expected to fail. `TestAnAdditionOnTopOfARejectedOneStartsFromASumThatWasClearedInFinerUnits` in `sums_test.go` has the case that the attempt broke.

**Cost.** None.
