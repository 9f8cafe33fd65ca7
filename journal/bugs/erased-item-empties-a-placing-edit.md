# An edit to a list was rejected if its device heard first that an item had been erased

**How it showed.** A device had given a position to an item, to make room beside it. It heard of that item's erasure before it sent the edit, and the whole edit was rejected.

**Cause.** The device took the position out of the op. The server drops an op that only places an erased item, but takes an empty one for a change.

**Fix.** Both clients leave such an op as it is. A position is no value.

**Test.** `TestAPendingEditOutlivesTheErasureOfAnItemThatItOnlyPlaces` in `client/erase_test.go`, and one of nearly that name in `js/client/test/erasure.test.ts`.

**Cost.** None.

**Review.** With the Go client emptying the op, the test fails. Nothing else was run against it.
