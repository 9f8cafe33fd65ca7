# After a restore, a device shows its new child of a moved record without that record

**How it showed.** In the promise check's run of restores, with seed 8301 on five nodes, which still fails on it. A restore had put a record back in the space that it had left. A device went on showing its own new children of that record
in the other space, until the log brought its edits, and so even after their verdicts. Nothing stored is wrong.

**Cause.** A device hides such a child once it hears that the parent has left. After a restore it hears only that the download lacks the parent, which may as well have been lost.

**Fix.** If a download lacks a record that had moved into the space, the SDK and the Go client take it to have left, and hide the children that queued edits give it. They also remember through a restore that a parent has left.
The child of a parent that was made in the space, and was lost, still shows.

**Test.** "a pending child is not shown where a restore has taken its parent away" in `js/client/test/restores.test.ts`, and `TestAPendingChildIsNotShownWhereARestoreHasTakenItsParentAway` in `client/restore_test.go`.

**Cost.** If the SDK has queued edits at the end of a download, it goes through the old copy once. A parent that had moved in and was lost as well hides its pending children until they have their verdicts.

**Review.** The SDK's test fails without the fix. A child that is made between the news and the download is hidden too, and one that the same edit gives to a parent which stays is still shown.
A child that the restore has lost, and that is sent again, [shows without its parent](resent-child-shows-without-its-parent.md). That has since been fixed. We only read the Go client's part.
