# A revert skipped visits that had outlived their job

**Found by** an independent test of the operator's tools.

**How it showed.** After `on_delete: keep`, a script overwrote one visit of a deleted job and deleted another. The revert undid neither, and called both `deleted` and `harmless`, even once version 1 was retired.

**Cause.** [A parent in one version counted as a parent in all](revert-takes-a-parent-in-one-version-for-all.md).

**Fix.** The revert now asks every version in use.

**Test.** `TestARecordThatHasOutlivedItsParentIsReverted` in `internal/ops/revert/recipes_test.go`.
