# A revert kept a job, and deleted its site

**Found by** an independent test of the operator's tools.

**How it showed.** A script created a site and a job there, and Ana worked on the job. The job stayed as `in_use`. Its site was deleted, and was not listed.

**Cause.** By reading, `referredBy` left out the script's cells, and did not ask what the reference would hold after the revert.

**Fix.** [References are read from the revert's own result](revert-deletes-a-site-that-stays-named.md).

**Test.** "a new record stays if a reference that stands names it" in `internal/ops/revert/stories_test.go`.
