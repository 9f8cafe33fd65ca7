# The change feed announced an erasure in the wrong collection

**How it showed.** At a version with a partition, a split by columns or a union, the `erased` change had one `delete`, for the first table. The
follower kept the erased values.

**Cause.** An erasure, like an `omitted` op, was named as a writer would name it, in one table.

**Fix.** Both are named in every collection that could show the record, under each id that it could have there. Collections of an array's items are
named as `stale`.

**Test.** `TestAnErasureIsADeleteInEveryCollectionThatShowedTheRecord` in `internal/edge/api/follower_test.go`.

**Cost.** A follower may get a `delete` for a record that it never had.

**Review.** Erasures were tried where two sources of a union share an id, in both orders of age. One order left the erased values: see
[changes-miss-a-namesake-in-a-union](changes-miss-a-namesake-in-a-union.md).
