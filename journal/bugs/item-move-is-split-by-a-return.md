# A late move of an item doubles it if its record has left and come back

**How it showed.** In the review of [an earlier fix](item-move-is-rejected-after-two-moves.md). Ana moved a part from job a to job b offline. Job a went to another space and came back, and nobody touched the part.
The addition to b was applied, and the removal from a was rejected as `id_taken`, "two items with one id have been in its record". So both jobs had the part, and the verdict was `partly_applied`.
So it is in their first space, and in a second to which both have gone. In the second the whole edit used to be rejected, until that fix.

**Cause.** The writes part, since the removal follows the job's departure. It comes back to the space where the addition has been applied. Why that space then counts two items has not been traced.

**Fix.** None yet, and none has been tried. The writes need not part if the job is back.

**Test.** `TestALateMoveOfAnItemFollowsARecordThatHasComeBack` in `internal/shard/space/known_test.go` is expected to fail.

**Cost.** None.
