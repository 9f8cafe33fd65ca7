# An edit that is sent again after a restore changes an earlier record with its id

**How it showed.** In the promise check's run of restores, with seed 9010, in the final state. A job had moved away, and a second had taken its id. A device edited the second, which then moved away too.
A restore brought back the first job alone. The device sent its lost edit again, and the server applied it to the first job, with no conflict.

**Cause.** An applied edit is given its record's identity only at the news of a restore, by `withMeant`, from what the device then stores. The record had left by then, and `asWritten` keeps no `identities`. With no identity, `meansLost` lets the edit pass.

**Fix.** [Records now have lasting identities](positions-cannot-tell-namesakes-apart.md), and an op names them when it is made.

**Test.** "an edit says after a restore which record it means (lost, and left behind)" in `js/client/test/restores.test.ts`. The story that showed it with real devices passed too.

**Cost.** None.

**Review.** The story with real devices passes, and the SDK's test fails if it names no identities. With the pump also lost and sent again, [the edit still reached it](resent-create-takes-a-later-namesakes-edits.md), which is now fixed.
