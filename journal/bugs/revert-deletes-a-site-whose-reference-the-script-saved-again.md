# A revert deleted a site whose reference the script had saved again

**Found by** an independent test of the operator's tools.

**How it showed.** A script created a site, Ana named it in her job, and the script saved the same reference. After the revert her job named a deleted site, which was not listed.

**Cause.** By reading, `referredBy` left out the script's cells, and did not ask what the reference would hold after the revert.

**Fix.** [References are read from the revert's own result](revert-deletes-a-site-that-stays-named.md).

**Test.** "a new record stays if a reference that stands names it" in `internal/ops/revert/stories_test.go`.
