# An erased photo stayed after its job had come back

**Found by** an independent test of the core, under load and by stories.

**How it showed.** A job moved away and back, and got a late edit with a photo in each space. It was erased, and the photo was still served.

**Cause.** Each space had lent the photo to the other, and spared it until a borrower said that it was done. Neither ever did.

**Fix.** A lender [asks whether any borrower names the file](erasure-destroys-the-photo-of-another-moved-job.md).

**Test.** `TestAnErasureLetsAFileFollowAnotherRecordThatHasMoved` in [chores_test.go](../../internal/edge/files/chores_test.go).

**Cost.** None beyond that fix's.
