# The readers of an old space see the new one's values, if the writer may read both

**How it showed.** A job with an extracted array of photos moved, and somebody in the new space changed a caption. The office, which may read both spaces, then sent the old space an edit to that photo and to a deleted job. It was rejected, and the old space's `/log` and `/rejections` showed every reader the whole array, with the new caption.

**Cause.** [The guards for a fetched array](late-edit-reads-the-new-space.md) applied only if the writer could not read the new space. But what a space stores is shown to all its readers.

**Fix.** They apply to every edit for which a record has been fetched.

**Test.** `TestARejectedLateEditToAnItemLeavesNothingOfTheNewSpaceInTheOld` in `internal/edge/api`.

**Cost.** Every writer, an admin too, now pays what that fix costs. If the old space rejects such an edit, the reason for `invalid` has no details, and the edit is kept only as it was sent. One that its rules would hold is rejected.

**Review.** The test fails without the fix. We sent late edits through three spaces: the photo's job was in the third, and the same edit changed a live job or a deleted one in the second, in either order. The new caption reached no log, rejection, conflict or feed of the first two.
