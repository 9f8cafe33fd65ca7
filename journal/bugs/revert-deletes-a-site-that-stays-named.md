# A revert deleted a site that a job went on naming

**Found by** an independent test of the operator's tools.

**How it showed.** Either the script had written over a colleague's reference, or the job was the script's own and stayed in use.

**Cause.** References were read from the present cells without the script's, which is not what the revert leaves.

**Fix.** They are read from the plan's own result, for each record that outlives it.

**Test.** `TestStories` in `internal/ops/revert`. It failed without the fix.

**Cost.** None.
