# A moved record is shown without its device's pending change, if another has taken its id

**How it showed.** In the promise check's run of restores, with seed 8625, in the SDK and the Go client. It needs no restore. A job with a pending update moves to a space that the device also follows, and a second job takes its id in the first.
The device shows the moved job with the edit's new children, but without the update, until the log brings that. Nothing stored is wrong, but the user may make the change again.

**Cause.** After a barrier, the device took a record that the edit's own space still held to be the one that the edit was for, and the arrival for an unrelated one.

**Fix.** It does not if the edit's record is known to have left that space. [Its identity](pending-edit-shows-on-a-namesake-that-moved-in.md) then says on which arrival the edit shows.

**Test.** "a pending edit and its new photo show on the job that has left, and not on its namesake" in `js/client/test/moves.test.ts`, and `TestAPendingEditAndItsNewChildShowOnTheRecordThatHasLeftAndNotOnItsNamesake` in `client/namesake_test.go`.

**Cost.** None.

**Review.** The case that first showed it no longer does, and [the random tours](pending-edit-shows-on-a-namesake-that-moved-in.md) hid no edit in either client.
