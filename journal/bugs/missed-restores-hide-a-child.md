# A device that has missed two restores hides the child of a lost parent

**How it showed.** As what [an earlier fix](restore-leaves-a-child-at-home.md) had left. The first restore lost a job, and the second backup reached past the position at which that had been created. A device that heard of both at once hid its pending child of that job until the verdict.

**Cause.** It compared the job's position with the last restore alone. It did not know at which of them the server's log had parted from the one that it had read.

**Fix.** Both clients keep the list of restores that came with a space's last download. The two logs parted at the first restore that is in only one of the two lists.

**Test.** "the child of a lost parent shows on a device that has missed two restores" and "a child is hidden if its parent had left before the backup of a later restore" in `js/client/test/restores.test.ts`, and `TestThePendingChildOfALostParentIsShownOnADeviceThatHasMissedTwoRestores` in `client/restore_test.go`.

**Cost.** A device stores up to 64 numbers for each restored space. One whose last download was by an older release takes an earlier restore for a new one. It may then show a pending child whose parent has left, until the verdict.

**Review.** Its tests fail with the fix undone. In the SDK we tried lists of 1 to 64 restores, a repeated one, and lists whose first came before and after the parent. The child was shown only where its parent had been lost.
