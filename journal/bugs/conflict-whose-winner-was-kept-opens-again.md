# A conflict whose winner had been kept opened again after a restore

**Found by** an independent test of restores, by a model. Release 0.4 has it too.

**How it showed.** Bo overwrote Ana's note, and kept the winner. After a restore he returned before her, and the conflict was open again.

**Cause.** To keep the winner of a conflict that is not open does nothing, and succeeds. The conflict arose only afterwards.

**Fix.** A returning op opens no conflict whose winner a returning settlement has already kept, if the digest is the same. Its loser gets the notice that the settlement would have given.

**Option not taken.** To hold the settlement, as one for the lost side is held, would list it as waiting for ever whenever the conflict does not arise again.

**What is left.** A conflict over words, members or items opens again, since its digest cannot show that it is about the same ones.

**Test.** `TestAConflictWhoseWinnerWasKeptStaysClosedInAnyOrderOfReturn` in `model/resolve`.

**Cost.** None. The judge of a record's life now counts a conflict as told if a returning settlement has kept its winner.
