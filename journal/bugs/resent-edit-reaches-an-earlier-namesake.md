# An edit that is sent again after a restore changes an earlier record with its id

**How it showed.** In the promise check's run of restores, with seed 9010, in the final state. A job had moved away, and a second had taken its id. A device edited the second, which then moved away too.
A restore brought back the first job alone. The device sent its lost edit again, and the server applied it to the first job, with no conflict.

**Cause.** An applied edit is given its record's identity only at the news of a restore, by `withMeant`, from what the device then stores. The record had left by then, and `asWritten` keeps no `identities`. With no identity, `meansLost` lets the edit pass.

**Fix.** None yet. An op should name its record's identity when it is made.

**Test.** The first test in `lab/bugs/restore-mistakes-a-record.test.js` is expected to fail.

**Cost.** None.
