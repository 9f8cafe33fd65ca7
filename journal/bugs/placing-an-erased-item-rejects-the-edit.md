# To reorder a list next to an erased item rejected the whole edit

**How it showed.** A device gave a position to an item, to make room beside it. The item had been erased meanwhile, so the edit was rejected as `record_erased`, with its other changes.

**Cause.** Such an op is dropped if its item is deleted or missing, but the search for erased records came first.

**Fix.** The op is now dropped if its item is erased too. Devices needed [a fix of their own](erased-item-empties-a-placing-edit.md).

**Test.** `TestToPlaceAnErasedItemDoesNotRejectAnEdit` in `internal/shard/space/erase_test.go`.

**Cost.** None.

**Review.** With a position taken for a write, the test fails. Nothing else was run against it.
