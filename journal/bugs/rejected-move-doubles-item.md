# A rejected move takes effect through a later edit, if the other record's array was never set

**How it showed.** In the promise check's run of clashes, with seed 8133 on three nodes, episode 357 ended with one item in two records. It does so on one node with no faults too. A device had moved two items to a record,
and both moves were rejected. Before it heard so, it moved the first item on. That edit left the second item in the record to which the rejected edit had moved it.

**Cause.** The first item had never left, so the [relocation](item-moved-twice.md) took its removal out of the write. That left a write whose value was its base, and both held the second item. Such a write
changes nothing if it meets a value. But in an array that has never been written, and that a lens makes, it is stored whole.

**Fix.** If a relocated write changes nothing, and the array has no value, it becomes a write of no items.

**Test.** `TestARejectedMoveToARecordWithNoArrayLeavesTheItemWhereItWas` in `model/lens/relocate_test.go`.

**Cost.** The array then reads as empty, where it had no value.

**Review.** The test fails without the fix. We played 4,000 random histories of four devices and two arrays that had never been set, with a quarter of the moves rejected. An item was [still doubled](unchanged-save-repeats-a-rejected-move.md) in 23. With that fixed, all are right.
