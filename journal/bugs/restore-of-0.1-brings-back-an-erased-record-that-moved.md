# A restore of release 0.1 brought back an erased record that had moved

**Found by** an independent test of restores.

**How it showed.** A job moved in 0.1 after the backup, and was erased. The restore brought it back, and said that it stayed erased.

**Cause.** The list names the job by the home that its move gave it, which the older backup does not know.

**Fix.** That home is a hash of the record's first space, its key, and the position at which the move began. A repeated erasure with an unknown home now finds the converted records that have its key, and tries the positions after the end of each one's log. To match by id alone would erase namesakes. To list the first space would not help, since the space that makes the list does not know it.

**Test.** [lookalikes.test.mjs](../../lab/upgrade/lookalikes.test.mjs), on data that release 0.1 recorded.

**Cost.** Each such erasure looks up one id in every space. If only a namesake is left, it computes four million hashes in vain. A move that began more than that many edits after the backup is not found, or fewer if over 16 spaces have the id.
