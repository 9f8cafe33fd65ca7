# A fresh copy has a needless conflict over a photo that the job was created with

**Found by** an independent test of the later fixes.

**How it showed.** A job was created with a photo on one check, and Bo reworded another check. Ana then started her app, opened a deep copy and removed the first. She had a conflict, although nothing had raced.

**Cause.** [Such a copy is undated](restored-form-removes-an-unseen-photo.md). By reading, the SDK takes the photo to be as new as the last write to the whole array.

**Fix.** The conflict is now intended: [an old copy makes the same call](../known-bugs/forms.md#proofs).

**Test.** We found no test of this very story. The nearest is "a deep copy that removes an item with a photo has a conflict", in `lab/bugs/copies-of-unknown-age.test.js`.
