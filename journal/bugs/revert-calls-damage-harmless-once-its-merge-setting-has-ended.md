# A revert called damage harmless once its merge setting had ended

**Found by** an independent test of the operator's tools.

**How it showed.** Ana's increment and words merged with a script's damage, and the version with the `merge` setting was rolled back. The revert left 1001 and "JUNK", and succeeded.

**Cause.** It asked how a field merges now, and not how it had.

**Fix.** A field that has ever merged may hold earlier work. An increment is carried over if the history shows that it was added.

**Test.** `TestDamageStillCountsOnceItsMergeSettingHasEnded` in `internal/ops/revert/hidden_damage_test.go`, which failed without the fix.

**Cost.** None.
