# No revert could run after a rollback to a retired version

**Found by** an independent test of the operator's tools.

**How it showed.** It failed with "version 1 is retired", and said to run it again.

**Cause.** It called as the catalog's head.

**Fix.** It calls as a version that is not retired.

**Test.** `TestARevertRunsAfterARollbackToARetiredVersion` in `internal/ops/revert/hidden_damage_test.go`, which failed without the fix.

**Cost.** None.
