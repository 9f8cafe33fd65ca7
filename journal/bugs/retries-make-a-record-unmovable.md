# A job could never move again after a few large edits had been retried

**How it showed.** A job with 3,000 photos fitted in a move. After three retried edits to those, every move got 413.

**Cause.** Each retried write leaves a mark for ever, and the marks counted towards the move's 4 MiB.

**Fix.** If the marks do not fit, they are copied to the new space first, a page at a time. Those of held edits' devices, and of an HTTP writer's edit that is in a conflict, still go with the records. They count as the cells and conflicts beside them do.

**Test.** `TestARecordMovesHoweverManyOfItsWritesHaveBeenRetried` in `internal/shard/space/again_test.go`.

**Cost.** A new command and a new read between nodes. The records stay frozen while the marks are sent, so [those are limited to 64 MiB](marks-ahead-freeze-a-move.md).

**Review.** A writer could use this to [keep records frozen](marks-ahead-freeze-a-move.md). With no marks sent ahead, the test fails. An HTTP writer's edit, with a conflict and without, still counted once after a move that was refused when its marks had gone ahead, and a second that succeeded (`TestAnHTTPEditCountsOnceThoughItsMarksHaveGoneAhead`).
