# A device does not set aside an applied edit that a second restore has lost

**How it showed.** Once, in the promise check's run of restores, with seed 9874, as P6. An edit that deleted a customer was pending at the first restore, and was applied after it. Earlier edits of its launch to that space had been lost.
The second restore lost it. The device was killed twice before its download of that space, after which it neither showed the edit nor held it. It set the edit aside only after the third restore.

**Cause.** When a pending edit meets a gap, the device checks its applied edits against it, and then tells the server to skip it. It remembered that through a restore, and told the restored cluster to skip at once.
The gap could be wider by then. No answer said so, and the marks of the download no longer showed it, so the edits in it counted as held. This fits the record, which does not have the frames that would prove it.

**Fix.** The SDK forgets a gap when it hears of a restore. The Go client keeps no applied edit.

**Test.** "a gap from before a restore is not skipped after it" in `js/client/test/restores.test.ts`.

**Cost.** One more round trip, if a restore comes while a gap is being skipped.

**Review.** Its test fails with the fix undone. In 16 stories a real device stayed open through two restores, the second of which widened the gap in half of them, and its connection was cut after one to four messages in either direction.
Each of its five additions counted once in the end. Those stories also pass without the fix, so they do not show that this was the cause in seed 9874.
