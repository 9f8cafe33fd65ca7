# After a restore, an acknowledged edit is rejected if it returns before its record

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** Bo reconnected before Ana, who had created the job. His edit was rejected as `record_missing`, and was not applied when the job returned.

**Cause.** By reasoning, edits are decided in the order in which they return.

**Fix.** There is none yet.

**Test.** It is in [open-across-restores.test.js](../../lab/bugs/open-across-restores.test.js), and is expected to fail.

**Cost.** None so far.
