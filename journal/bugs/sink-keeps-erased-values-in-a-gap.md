# Erased values stayed in PostgreSQL while something near them was too large to read

**How it showed.** A space's `customers` were too large to read. An order was erased, and its customer's name stayed in the table. The row of an
erased record also stayed if its id came just before that of a record that was too large.

**Cause.** A scan sent nothing for what it passed over, not even the range of ids before it.

**Fix.** The cursor notes the position at which the copy was last whole. If anything has been erased since, the feed sends what it passes over as an
empty range. The rows come back once they can be read, and `as_of` stands still until then.

**Test.** `TestACollectionThatIsTooLargeToReadStopsNoOther` and `TestARecordThatIsTooLargeToSendStopsNoOther` in `internal/ops/sink/limits_test.go`.

**Cost.** After an erasure, that space has no rows of the collection that cannot be read. The cursor has one more part.

**Review.** The first test fails if erasures are ignored. On three nodes, the shard's leader was stopped while a space had a gap. The cursor kept its
position, `as_of` stood still, and a later erasure removed its row and the gap's.
