# An amendment undid the keeping of a field that no lens touched

**Found by** an independent test of migrations and rollbacks.

**How it showed.** Two edits clashed over the notes, and by a wrong lens over a latitude too. Cy kept his side. The amendment changed the notes back to the winner's.

**Cause.** The conflict had lost a field, so its digest had changed, and the repair dropped the whole settlement.

**Fix.** `settleAnew` in `model/resolve/repair.go` keeps the settlement in the fields that no amendment bears on. The conflict opens again only in the others.

**Test.** The story "An amendment leaves a settlement as it is in the fields that have no amended lens" in `spec/vectors/lenses/disputes.yaml`. `TestAnAmendmentOpensASettledConflictThatItWidens` had demanded that a kept status be undone, and now demands that it stay.

**Cost.** None was measured.
