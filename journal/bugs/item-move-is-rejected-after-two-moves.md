# A late move of an item was rejected once its records had moved twice

**How it showed.** Ana moved a part from one job to another offline. Both jobs went to a second space, and one or both then went on to a third. Her edit was rejected as `record_missing`, and kept, although nobody had touched the part.

**Cause.** [The two writes go to the second space as one edit](item-move-is-split-between-spaces.md). What its author had seen then no longer tells the later job from a namesake that had left that space earlier, so the space rejected every such edit whose writes had to part.

**Fix.** It does so only if one of the two ids has changed hands there. Otherwise the writes part, and the removal gets a claim, as it does when the records go to different spaces from the first.

**Test.** `TestALateMoveOfAnItemFollowsRecordsThatHaveMovedTwice` in `internal/shard/space/items_away_test.go`.

**Cost.** The writes are not joined again if both jobs end in the third space. So such a move has the faults of [one whose writes part](item-move-is-split-between-spaces.md): a race can leave the item in both jobs, with a conflict or a rejection, and an amendment does not repair it.

**Review.** Each order of moves was tried with a further move, a return to either space, and a namesake in each of the three. The part moved, or with a namesake in the second space the whole edit was rejected.
But [the part is doubled if its job comes back](item-move-is-split-by-a-return.md) to the second space. That fault is also there in the first space, where this fix plays no part. The fix stays, since the author is told, and it had been every such move that failed.
