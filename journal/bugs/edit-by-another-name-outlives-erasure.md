# A kept edit outlives the erasure of its record if it names another identity

**How it showed.** In the review of [identities](positions-cannot-tell-namesakes-apart.md). Two rejected edits kept their values when their record was erased. One named a lost record in whose place that had been made. The other was an HTTP create of a record that existed, with a cursor from before a restore.

**Cause.** An erasure spares the edits that name an identity which its record never had. The space allowed for both cases when it decided an edit, but not when it redacted those that it had kept, and it did not tell devices of the first.

**Fix.** Once an edit to a lost record is taken to be for a remade one, the space lists the lost identity with that, and an erasure sends the list to devices. An HTTP write with a lost cursor goes by its id wherever an erasure is concerned.

**Test.** `TestAnEditToARemadeRecordIsErasedWithIt` and `TestAKeptCreateWithALostCursorIsErasedWithItsRecord` in `internal/shard/space/identity_test.go`.

**Cost.** One more row for such a record.

**Review.** An edit that named the lost record was rejected before the remaking, and another was sent after the erasure. The second was erased. [The first was not](edit-kept-before-a-remaking-outlives-erasure.md), which is fixed on the server only.
