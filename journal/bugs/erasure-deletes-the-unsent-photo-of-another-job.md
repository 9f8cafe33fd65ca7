# An erasure deleted the unsent photo of a job in another space

**Found by** an independent test of the core, under load and by stories.

**How it showed.** Ana attached one photo to jobs in two spaces, and the first job was erased before she had sent it. Her tablet deleted the only copy, and `uploaded()` resolved.

**Cause.** An upload that was refused as erased removed every copy of the file at once.

**Fix.** It marks them as an announced erasure does, so they go once no upload or rejected edit needs them.

**Test.** "a photo that is erased in one space is still sent to another" in [erasure.test.ts](../../js/client/test/erasure.test.ts).

**Cost.** None.
