# An import that was run again overwrote a technician's change to an item

**How it showed.** The items of an extracted array were imported, and a technician changed line `1` of one job. An old app gave another job a line `1` too. The
next run of the import put the file's values back in the first, and counted it as imported.

**Cause.** The two showed as `1@a` and `1@b`, so the import was told that `1` was free. And `onlyNew` did not stop it, since to the shard a new item is only a write to its array.

**Fix.** An id that several items share counts as taken. Under `onlyNew`, a create of an item that its record has is rejected as `id_taken`.

**Test.** `TestAnImportLeavesAloneAnItemOfAnArrayThatSharesItsID` in `internal/edge/api/edits_test.go`.

**Cost.** A question between nodes has an optional field.

**Review.** The test fails without the check of `onlyNew`. The same create was tried after the item had been moved to another record, and [it took the item back](import-takes-back-a-moved-item.md), which is fixed.
