# After a restore, a device shows its new child of a moved record without that record

**How it showed.** In the promise check's run of restores, with seed 8301 on five nodes, which still fails on it. A restore had put a record back in the space that it had left. A device went on showing its own new children of that record
in the other space, until the log brought its edits, and so even after their verdicts. Nothing stored is wrong.

**Cause.** A device hides such a child once it hears that the parent has left. After a restore it hears only that the download lacks the parent, which may as well have been lost.

**Fix.** None yet, and nothing has been tried. To hide the child whenever a download lacks its parent would also hide pending work whose parent was lost, and is about to be sent again.

**Test.** `lab/bugs/restore-leaves-a-child-on-show.test.js`, which is expected to fail.

**Cost.** None.
