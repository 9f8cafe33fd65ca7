# After a restore, an edit is split although its records are in one space

**How it showed.** In the promise check's run of restores, with seed 9006. One edit changed an item of a job's list and gave the job a child. The job had left the space and come back. The space applied the change to the item at once, and forwarded the child to itself.
Two devices showed half of the edit. The log of seed 8806 has such a pair too. If the second half is rejected, the first stays, and the verdict is `partly_applied`.

**Cause.** The edit was made after the news of a restore, so its `seen` is 0, and each op names a position at which its record had the id. A record that only a pending edit has created gets no such position.
`routeOf` keeps an op on that record here, since its author has seen nothing. The other op follows the job's departure, since its position is from before that.

**Fix.** [Identities](positions-cannot-tell-namesakes-apart.md) closed that story: its test with real devices shows the bug just before commit 6cd253a2, and not from that commit on.
But an op that has no identity to go by still went by a position, and followed the first departure after that, while the other ops went to where their records are now. So an edit to an entity and to one of its children was still split, and so was one with a create that had raced.
Such an op now goes by the last stay of the record that had the id at its position. It has no `seen`, so it needs none of the renumberings that it skips.

**Test.** `TestAnEditFromBeforeARestoreStaysWholeWhereverItsRecordsHaveGoneTogether` in `internal/shard/space/identity_test.go` plays 60 random tours. It takes the place of the test with real devices.

**Cost.** None.

**Review.** With the fix undone, 11 of the 60 tours fail. The deleted story with real devices was run again, and passes. We made no new cases.
