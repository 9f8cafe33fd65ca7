# A revert skipped records that showed, and left a new one on show

**Found by** an independent test of the operator's tools.

**How it showed.** After `on_delete: keep`, visits that had outlived their job were listed as deleted and not put back. After a reference had come to cascade, a script's new child stayed in the older version.

**Cause.** A parent in any version ever published counted as one in all.

**Fix.** A parent hides a record only if every version in use says so.

**Test.** `recipes_test.go` in `internal/ops/revert`. It failed without the fix.

**Cost.** None.
