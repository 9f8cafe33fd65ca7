# An edit of two alike items that had moved could never be applied

**How it showed.** A random test changed, moved and removed several parts in one edit, among parts that were alike. Relocating it panicked. A shard would refuse that edit each time that it was sent, so its device could sync nothing after it.

**Cause.** Alike items take their ids from their order. The [relocation](item-moved-twice.md) found them all first, and to remove one then changed the id of the next.

**Fix.** An item that has been found is looked for again by its content, if its id no longer leads to that.

**Test.** `TestAnyEditCanBeRelocated` in `model/lens/relocate_test.go`.

**Cost.** None.
