# After a restore, an acknowledged move was rejected for good if it returned before its record

**Who found it.** Independent tests of the operator's tools and of a day's work, by models.

**How it showed.** The dispatcher reconnected before the job's creator, or before whoever had moved it to her. Her move was rejected as `record_missing`, and the new crew's work as `forbidden`.

**Cause.** No move was ever held, since nobody could later say what its token may write.

**Fix.** Before it holds a move, the leader asks the carrier whether the token may write to all of the move's spaces. A held move then moves between those and no others.

**Test.** `TestAMoveAwaitsTheCreateOfItsRecord` in `internal/ops/backup`, which also sees that a move which the token does not allow is not held.

**Cost.** One more round trip for such a move. It needs node protocol 22, so beside a node of 0.4 the move is still rejected.
