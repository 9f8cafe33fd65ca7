# A late move of an item doubles it if its record has left and come back

**How it showed.** In the review of [an earlier fix](item-move-is-rejected-after-two-moves.md). Ana moved a part from job a to job b offline. Job a went to another space and came back, and nobody touched the part.
The addition to b was applied, and the removal from a was rejected as `id_taken`, "two items with one id have been in its record". So both jobs had the part, and the verdict was `partly_applied`.
So it is in their first space, and in a second to which both have gone. In the second the whole edit used to be rejected, until that fix.

**Cause.** The writes part, since the removal follows the job's departure. The first space applied the addition, and noted that the part had gone from job a to job b, since it had a job a again. When the removal came back, that note led to one part and the job itself to another.

**Fix.** A space notes nothing about a record whose write it passes on. That is left to the space which decides the write. The note could as well have landed on a namesake of the job.

**Test.** `TestALateMoveOfAnItemFollowsARecordThatHasComeBack` in `internal/shard/space/items_away_test.go`. Either job or both come back, in their first space or their second, with and without a race.

**Cost.** None. The writes still part, so a race has [the outcomes of any parted move](item-move-is-split-between-spaces.md).

**Review.** We played 2,322 random stories, in which three jobs went between three spaces up to five times, returns included, before, between and after a late move and a rival's move, removal or change. None ended with a part doubled, missing or without its change unless there was a conflict or a rejection. A move that nobody had raced for its item was always applied, with no conflict. We did not try namesakes of the jobs.
