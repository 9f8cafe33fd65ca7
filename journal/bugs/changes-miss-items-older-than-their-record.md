# A follower of `changes` had an empty list for a record whose items came first

**How it showed.** A visit named a job that did not exist yet. When the job was made, a version that embeds visits read it with that visit, but its
follower had none.

**Cause.** A `create` leaves out lists, and the feed took a new record to have no items.

**Fix.** A new record is in `stale` if it has an item that is older than itself.

**Test.** `TestANewRecordIsStaleIfItsItemsCameFirst` in `internal/edge/api/follower_test.go`.

**Cost.** A follower's read of a create looks at the record's items.

**Review.** The test fails if older items are not looked for. Followers equalled the records for six more seeds of the property test.
