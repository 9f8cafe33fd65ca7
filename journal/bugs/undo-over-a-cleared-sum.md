# Additions that cancelled out left a sum empty, although they had beaten the write that cleared it

**How it showed.** Bo cleared a sum. Offline, on another version, Ana made it 2 and then 1, as it had been. Bo was told that he had lost, and the sum was empty.

**Cause.** Her two writes became one cell that changed nothing, so the fold kept his null.

**Fix.** A contested sum that finds its slot cleared writes its value, even if that equals its base.

**Test.** The story "additions that cancel out, over a sum that was cleared" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** None.

**Review.** With the fix taken out of Go, the story fails. We tried nothing more.
