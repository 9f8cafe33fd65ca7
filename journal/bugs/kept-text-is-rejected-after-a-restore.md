# After a restore, the side of a text that somebody kept is not kept again

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** Ana had kept her side of a conflict over a merged text. After a restore, that edit was rejected as `conflict_closed`.

**Cause.** It has not been traced.

**Fix.** There is none yet.

**Test.** It is in [open-across-restores.test.js](../../lab/bugs/open-across-restores.test.js), and is expected to fail.

**Cost.** None so far.
