# A late edit to one of two namesakes panicked if the items were plain values

**How it showed.** An array of strings was extracted, and two of its items had had one id in one record. An old app's late edit to the first made the server panic while it applied the edit. A review of [the fix for namesakes](namesakes-are-confused.md) found it.

**Cause.** That fix compares the fields of the two items, as the writer's version shows them. It took them for objects.

**Fix.** A plain value is compared as an item with one field.

**Test.** `TestNamesakesThatArePlainValuesAreToldApart` in `internal/shard/space/items_test.go`.

**Cost.** None.

**Review.** Its test panics with the fix undone. We looked for a like panic with 384 late moves whose forged bases held strings, nulls, numbers, arrays or malformed items, with and without a race and a move of their records. There was none.
