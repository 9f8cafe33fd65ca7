# A moved record is shown without its device's pending change, if another has taken its id

**How it showed.** In the promise check's run of restores, with seed 8625, in the SDK and the Go client. It needs no restore. A job with a pending update moves to a space that the device also follows, and a second job takes its id in the first.
The device shows the moved job with the edit's new children, but without the update, until the log brings that. Nothing stored is wrong, but the user may make the change again.

**Cause.** It has not been traced. With no second job the update shows.

**Fix.** None yet, and nothing has been tried.

**Test.** `lab/bugs/namesake-hides-a-pending-edit.test.js`, which is expected to fail.

**Cost.** None.
