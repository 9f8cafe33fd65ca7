# A deleted patient's readings come back when their facility moves

**How it showed.** A reading refers to a patient and to a clinic, both with `on_delete: cascade`. The patient was deleted, which hid the reading. The clinic then moved to another space, and the reading was live there.

**Cause.** The record was hidden only by its deleted parent, which stayed behind.

**Fix.** The record travels as deleted, under the stamp of that delete and with its conflict, and can be restored in the new space. It is spared if the deleter's own version had no such cascade, or if a version that still showed it has written to it since.

**Test.** `TestARecordThatADeleteHidesArrivesDeleted` and `TestAMoveDeletesNothingThatTheDeleterStillShows` in `internal/shard/space/parents_test.go`.

**Cost.** A move also reads the other parents of its records. A version in which the reference does not cascade stops showing such a record when it moves.

**Review.** A second reader moved the hidden record itself from a version that shows it, which is refused. They also restored the parent after the move, and moved the record back. It then stays deleted until it is restored itself, as the fix says.
