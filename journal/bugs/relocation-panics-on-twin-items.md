# An edit of two alike items that had moved could never be applied

**How it showed.** A random test changed, moved and removed several parts in one edit, among parts that were alike. Relocating it panicked. A shard would refuse that edit each time that it was sent, so its device could sync nothing after it.

**Cause.** Alike items take their ids from their order. The [relocation](item-moved-twice.md) found them all first, and to remove one then changed the id of the next.

**Fix.** An item that has been found is looked for again by its content, if its id no longer leads to that.

**Test.** `TestAnyEditCanBeRelocated` in `model/lens/relocate_test.go`.

**Cost.** None.

**Review.** The random test passed when the search by content was taken out, since a second guard prevents the panic. But an old app's removal of three alike items then left one behind, so `TestAnOldAppRemovesEachOfSomeAlikeItemsThatHaveMoved` was added, which fails then. The random test also passed with 2,500 seeds in place of 100, and with five bounds on the steps so low that the relocation often gave up half way.
