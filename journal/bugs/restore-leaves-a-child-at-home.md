# After a restore, a device shows its new child of a moved record in the space where that record was made

**How it showed.** In the promise check's run of restores, with seed 8613. A device was offline while a job moved away and the cluster was backed up and restored. It then showed its new children of that job in the old space,
without the job, even after their verdicts. Nothing stored is wrong.

**Cause.** It is what [an earlier fix](restore-leaves-a-child-on-show.md) leaves. A device takes a record that the download lacks to have left only if that record had moved into the space.

**Fix.** The last step of a download says where the log ended in the backup. A parent that was there by then, and that the download lacks, cannot have been lost, so both clients hide its pending children. The child of a lost parent still shows.

**Test.** "a pending child is not shown if its parent had left before the backup …" in `js/client/test/restores.test.ts`, and `TestAPendingChildIsShownAfterARestoreOnlyIfItsParentWasLost` in `client/restore_test.go`.

**Cost.** A Snapshot frame has one more optional list. A device that had missed two restores [could hide the child of a lost parent](missed-restores-hide-a-child.md).

**Review.** The Go test fails with the fix undone. Both clients hid a child and a grandchild, whether those were made before or after the news of the restore. In the SDK, the child of a lost child still showed.
A record that a pending update had put under the parent stayed on show there, as it does after an ordinary departure.
