# A writer who was cut off could still edit the entry that she had added late

**Found by** an independent test of the core.

**How it showed.** A job moved twice, and Ana of its first crew then added an entry. The second move was asked for again with `cutOff`. Her edits to the job were then forbidden, but those to the entry were applied.

**Cause.** The entry's seat went straight from her space to the third, so the second had no pointer for it that could be cut.

**Fix.** None: the bug is open. We had the seat go the way that its parent went, one move at a time, and undid that. It made late entries [wait for a quarantined space on the way](late-entry-waits-for-a-quarantined-space-that-its-job-has-left.md), and [slow after several moves](late-entries-crawl-after-several-moves.md).

**Test.** `TestALaterCutCoversAnEntryThatWasAddedAfterBothMoves` in [move_known_test.go](../../internal/edge/api/move_known_test.go) is expected to fail.

**Cost.** None.
