# A correction in a record's new space is no conflict, if the old space rejects the mistake

**How it showed.** In a test of [the fix for corrections](corrected-sum-goes-negative.md). A device takes a sum from 10 to 500, and the record moves. The old space rejects the edit itself, for another of its ops. The device has meanwhile corrected the figure to 12 in the new space, where the sum reads -478 with no conflict.

**Cause.** The marks of a rejected addition go with a record when it moves. These are made after it has left, and nothing of a rejected edit is forwarded.

**Fix.** None yet. The marks were built to follow a move, which covers a rejection before it, and the old space also keeps them for a correction that it forwards. This order needs the old space to tell the new one, and the correction may arrive first.

**Test.** `TestACorrectionIsAConflictThoughItsRecordHadLeftBeforeTheRejection` in `internal/shard/space/known_test.go` is expected to fail.

**Cost.** None.
