# A revert deleted a site that an array of references named

**Found by** an independent test of the revert command.

**How it showed.** A `wrap` had made an array of a reference. Its second entry dangled after the revert.

**Cause.** Only the slot that holds one string was read.

**Fix.** Every string in every form of the field counts.

**Test.** `TestStories` in `internal/ops/revert`, which failed without the fix.

**Cost.** None.
