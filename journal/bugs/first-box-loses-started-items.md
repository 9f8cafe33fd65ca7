# The first addition in boxes lost the loose items of a field that starts from another

**How it showed.** Version 2 started the sum `left` from `stock`, which was 29. Version 3 showed it in boxes of 12, and changed 2 boxes to 3. Version 2 then read 36, and not 41. A review of [the retry of such a write](retry-on-started-field.md) found it.

**Cause.** An addition in coarser units keeps the remainder that a cell or a default holds. A formula's value is in neither.

**Fix.** Before the first such addition, the server logs an op that writes the formula's value in the finer units. A version that has such a field may therefore write its table's older slots, as one with a partition may.

**Test.** `TestAFirstAdditionInBoxesKeepsTheLooseItemsThatAFormulaGave` in `internal/shard/space/aim_test.go`.

**Cost.** The server reads the record for each addition to such a field, so that edit starts a proposal of its own, unless an earlier edit of the same push has written the field. A late write that clears the sum conflicts with the added op as well as with the addition.

**Review.** The test fails without the fix. A second reader raced three offline devices of two versions and an HTTP writer in six ways, and tried a retry, a move, a pending create and an unseen change to `stock`. Every sum was right. A `create` that gives the boxes [states a value](../suspicions.md#entities-and-records-with-two-parents), and keeps no remainder.
