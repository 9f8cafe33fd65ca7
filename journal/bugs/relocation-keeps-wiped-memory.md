# Replicas could note different ids for a moved item

**How it showed.** By reading, and then in a test that wipes the records' memory as the end of a read does: a move was noted for the item `"\x00"`. It did not show in a test of a whole shard.

**Cause.** An id that the [relocation](item-moved-twice.md) returned could be part of a record, which may lie in memory that the read gives back. Whether it does depends on each replica's cache.

**Fix.** The ids are copied.

**Test.** `TestTheMovesOfARelocationOutlastItsRecords` in `model/lens/relocate_test.go`.

**Cost.** None.

**Review.** The test fails without the fix. Nothing else in a move comes from a record, as far as reading shows, and the rewritten ops are encoded afresh. No further attack was made.
