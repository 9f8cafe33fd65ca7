# The upgrade forbade an edit that was adding a child to a moved record

**Found by** an independent test of the upgrade.

**How it showed.** Release 0.1 was killed while such edits were following their jobs. After the upgrade they were rejected, because "this writer is cut off".

**Cause.** The first space had a pointer for the child, but the next had not heard of it. So the search ended at the child's home, and that last step counted as a move which cuts writers off.

**Fix.** A child that the edit creates, and whose seat is found empty at such a home, is not cut off. Its parent's place says who may write.

**Test.** [lookalikes.test.mjs](../../lab/upgrade/lookalikes.test.mjs), on data that release 0.1 recorded.

**Cost.** None.
