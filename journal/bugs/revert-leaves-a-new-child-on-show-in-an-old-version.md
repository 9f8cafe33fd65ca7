# A revert left a script's new child on show in an old version

**Found by** an independent test of the operator's tools.

**How it showed.** A script created a job and a visit, whose reference cascades only in version 2. The revert succeeded. Version 1 still showed the visit, which was not listed.

**Cause.** [A parent in one version counted as a parent in all](revert-takes-a-parent-in-one-version-for-all.md).

**Fix.** The revert now asks every version in use.

**Test.** `TestANewChildGoesFromAVersionInWhichItHasNoParent` in `internal/ops/revert/recipes_test.go`.
