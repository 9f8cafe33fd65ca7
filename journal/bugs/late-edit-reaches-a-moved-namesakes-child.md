# A late edit overwrote the child of a namesake that had moved

**How it showed.** In the review of [an earlier fix](late-edit-reaches-a-namesakes-child.md), by random tours of two jobs with one id through five spaces. Ana's late create of a photo was rejected on its way.
Her update of it, or her delete, was then applied to the other job's photo, in a space to which she had no right.

**Cause.** There were two. A parent was known for a namesake only if the space had itself made it, and a move ended that. And a space kept only the last move that had brought an id from another, and gave a claim on every move later than the edit's own.
So a namesake that came the same way afterwards gave a claim too.

**Fix.** A parent that is there gives no claim unless it has the identity of the one that the edit would follow. A space keeps the moves that have brought an id, and beyond its first move a late edit may change a record only if that, or one above it, came by the edit's own move.
A carrier skips a space by the same rule. What the edit may name as a parent is as before.

**Test.** `TestALateEditSparesTheChildOfANamesakeThatHasMoved` in `internal/shard/space/guests_test.go`. Each half of the fix has cases that fail without it. In 2,000 random tours, no edit now reaches the other job's photo.

**Cost.** Format: a guest's row lists up to 64 moves, and so does the answer to a read of stays. An edit from before all of those kept the old, wider claim, until [a later fix](late-edit-follows-a-much-moved-namesake.md).

**Review.** We played 500 random tours of one job with no namesake through four spaces, some with over 140 moves, between four late edits that created and changed its photos. None was rejected, and each reached its record.
A namesake that made 63 round trips was spared, but [one that made 64 was not](late-edit-follows-a-much-moved-namesake.md). That is fixed.
