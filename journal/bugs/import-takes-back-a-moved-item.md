# A create that may only add took an item back from the record to which it had been moved

**How it showed.** A technician moved line `1` from job a to job b, and changed it. A request with `onlyNew` then created line `1` in job a. It was applied: the line left job b, and had the request's values.
An import asks first which ids are taken, so it would do this only if the move came between its question and its write.

**Cause.** `onlyNew` [looked for the item](import-overwrites-an-item-of-an-array.md) only in the record that the create named. And a shard takes an item that is put back for a move, which is what keeping the lost side of two moves needs.

**Fix.** Under `onlyNew`, an edit that would take an item back is rejected as `id_taken`. If the item has since been removed, the create is applied.

**Test.** `TestAnImportLeavesAloneAnItemThatHasMovedToAnotherRecord` in `internal/edge/api/edits_test.go`.

**Cost.** None.

**Review.** The test fails without the fix. On a node, a create was still rejected after its item had moved twice, through a record that was then deleted. One with an unused id was applied. So was one whose item had moved to a record that is now deleted, where it is hidden.
