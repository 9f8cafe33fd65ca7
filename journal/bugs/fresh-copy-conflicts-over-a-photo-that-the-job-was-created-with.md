# A fresh copy has a needless conflict over a photo that the job was created with

**Found by** an independent test of the later fixes.

**How it showed.** A job was created with a photo on one check, and Bo reworded another check. Ana then started her app, opened a deep copy and removed the first. She had a conflict, although nothing had raced.

**Cause.** [Such a copy is undated](restored-form-removes-an-unseen-photo.md). By reading, the SDK takes the photo to be as new as the last write to the whole array.

**Fix.** We found no fix. [The known issues](../../docs/known-issues.md) list it.

**Test.** We found no test of this very story. The nearest is "a fresh deep copy removes an item with an older photo", which is expected to fail, in `lab/bugs/copies-of-unknown-age.test.js`.
