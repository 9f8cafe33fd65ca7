# A null inside an item made its row bad

**Found by** an independent test of imports, which left no script.

**How it showed.** The guide says that a null leaves a field to its default. That held only for a column.

**Cause.** Nulls deeper in a value went to validation as they were.

**Fix.** They are replaced by their defaults, by the same shape that an upsert compares with.

**Since.** Release 0.4 [replaces no null unasked](../known-bugs/imports.md), so this takes `--null-is-default`.

**Test.** `TestANullIsStoredOrReported` in `internal/ops/cli`.

**Cost.** None.
