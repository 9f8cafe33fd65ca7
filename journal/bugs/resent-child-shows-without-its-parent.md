# A lost child that is sent again shows without its moved parent

**How it showed.** In a review of [the fix for pending children](restore-leaves-a-child-on-show.md). A job moves into a space, and Ana gives it a photo. A restore loses both.
She sends the photo again, and her device shows it without its job until it has the verdict. Nothing stored is wrong.

**Cause.** The device notes on its queued edits that the parent has gone. `resend()` makes a new edit, which has no such note, and by then the device has forgotten that the parent had moved in.

**Fix.** None yet. To give every such edit the note would also hide the child of a parent that was made in the space and lost, which is meant to show. The note would have to be kept with the lost edit. That has not been tried.

**Test.** "nor is a lost child that is sent again" in `js/client/test/restores.test.ts`, which is expected to fail.

**Cost.** None.
