# An addition counts twice after a restore, if its field had no value in the backup

**How it showed.** In the promise check's run of restores, with seed 8121, six sums were too large after devices had sent their lost edits again. Bo adds 5 to a field that has
no value in the backup. Ana sees that, and adds 1 offline. After the restore the field reads 6, and not 1. Once Bo has called `resend()` it reads 11. A text has Bo's words twice. Nobody is told.

**Cause.** Not known, since this was found from outside. Ana's write is stored whole, although its base is not the field's value. If the field had any value in the backup, the two merge.

**Fix.** None yet. Nothing has been tried.

**Test.** `lab/bugs/restore-counts-twice.test.js`, which is expected to fail.

**Cost.** None.
