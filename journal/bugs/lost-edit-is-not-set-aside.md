# A device does not set aside an applied edit that a second restore has lost

**How it showed.** Once, in the promise check's run of restores, with seed 9874, as P6. An edit that deleted a customer was pending at the first restore, and was applied after it. Earlier edits of its launch to that space had been lost.
The second restore lost it. The device was killed twice before its download of that space, after which it neither showed the edit nor held it. It set the edit aside only after the third restore.

**Cause.** Not known. The device still had its copy of the edit, so it must have taken it to be in the restored space, or not have checked it. It would take it so if a gap in that launch had been skipped without a check of the applied edits.

**Fix.** None yet. The record was traced as far as the above, and no story has been found that shows it.

**Test.** None yet.

**Cost.** None.
