# A late edit overwrote the child of a namesake that had moved 64 times

**How it showed.** In the review of [an earlier fix](late-edit-reaches-a-moved-namesakes-child.md), which had left this case. Ana's job had passed through a space, and another job with its id then left that space 64 times.
Her late create of a photo, and her update of it, were applied to the other job's photo.

**Cause.** There were two. The space had forgotten the departure of her job, and took the oldest that it remembered, which was the namesake's. And if 64 moves overtook an edit on its last step, it had a claim on whatever they had brought.

**Fix.** An edit that would follow the oldest of 64 departures is rejected as `forbidden`, and kept, if its record, or the one with which that went, is another than had the id when the edit's own arrived. A carrier leaves that decision to the space.
An edit that has been overtaken keeps its claim only if neither the record's id nor that of one above it has changed hands in the space. Edits to records that have no namesake are decided as before.

**Test.** `TestALateEditSparesTheChildOfANamesakeThatHasMovedMoreOftenThanIsRemembered` and `TestALateEditThatManyMovesOvertakeReachesItsOwnRecordAndNoNamesakes` in `internal/shard/space/guests_test.go`.

**Cost.** An edit from before a record's last 64 departures from a space on its way stops there, which takes a few more commits.

**Review.** A namesake left the first, second or third space of the way 63, 64 and 65 times, and had been made there or had moved in. Late updates of the job and of its photo reached their own records after 63, and were otherwise rejected.
But [a late create of a new photo goes to the namesake](late-child-goes-to-a-much-moved-namesake.md).
