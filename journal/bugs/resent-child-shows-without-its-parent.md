# A lost child that is sent again shows without its moved parent

**How it showed.** In a review of [the fix for pending children](restore-leaves-a-child-on-show.md). A job moves into a space, and Ana gives it a photo. A restore loses both.
She sends the photo again, and her device shows it without its job until it has the verdict. Nothing stored is wrong.

**Cause.** The device notes on its queued edits that the parent has gone. `resend()` makes a new edit, which has no such note, and by then the device has forgotten that the parent had moved in.

**Fix.** An edit notes, when it is made, that it gives a child to a record which has moved in. It keeps that note once it is applied, lost or rejected. If it is made again and the parent is missing, the child is hidden. The Go client makes no edit again.

**Test.** "nor is a lost child that is sent again" in `js/client/test/restores.test.ts`.

**Cost.** One more field in such an edit.

**Review.** Its test fails with the fix undone. The child also stayed hidden when it was then rejected and retried, and was not shown without its parent after a second restore.
