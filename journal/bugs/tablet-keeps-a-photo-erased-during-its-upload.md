# A tablet kept a photo that was erased as its upload ended

**Found by** an independent test of the core, under load and by stories.

**How it showed.** The answer that a photo was stored came after the news of its erasure. The photo stayed on the tablet.

**Cause.** The end of the upload recorded that the space had the file, which undid the mark of the erasure.

**Fix.** If the copy has been marked meanwhile, the device asks the server again.

**Test.** "a photo that is erased just as its upload ends leaves the device" in [erasure.test.ts](../../js/client/test/erasure.test.ts).

**Cost.** One more request, in that race.
