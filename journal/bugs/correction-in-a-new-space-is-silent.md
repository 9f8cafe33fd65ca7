# A correction in a record's new space is no conflict, if the old space rejects the mistake

**How it showed.** In a test of [the fix for corrections](corrected-sum-goes-negative.md). A device takes a sum from 10 to 500, and the record moves. The old space rejects the edit itself, for another of its ops. The device has meanwhile corrected the figure to 12 in the new space, where the sum reads -478 with no conflict.

**Cause.** The marks of a rejected addition go with a record when it moves. These are made after it has left, and nothing of a rejected edit is forwarded.

**Fix.** [There are no such marks now](addition-is-taken-for-an-undo.md). Whichever space applies the correction asks the rules about the figure that it was made from, so the order does not matter, and the correction may even arrive first.

**Test.** `TestACorrectionIsAConflictWheneverItsRecordMoves` in `internal/shard/space/corrections_test.go`, which has five orders.

**Cost.** The story was first played with no rule against 500. [That form is silent](correction-counts-as-a-difference.md), with or without a move.

**Review.** Nine orders were played with three rules, for a correction and for an undo. They had a restore before or after the move, a move back, a colleague's addition, and a mistake that never arrives. Each gave the one right conflict, with one exception.
A rule about the size of a step gives none if the correction's author had not seen the colleague's addition. That is so with no move too, and is [already known](correction-counts-as-a-difference.md).
