# A writer who was cut off could still edit the entry that she had added late

**Found by** an independent test of the core.

**How it showed.** A job moved twice, and Ana of its first crew then added an entry. The second move was asked for again with `cutOff`. Her edits to the job were then forbidden, but those to the entry were applied.

**Cause.** The entry's seat went straight from her space to the third, so the second had no pointer for it that could be cut.

**Fix.** The space that has a record also names those above it that came from the writer's space by more moves. If the token may not write there, the edit's carrier follows their pointers too, and a cut on that way counts. It only reads, and nothing new is stored, so it covers entries that exist already. A node of release 0.2 does neither step.

We first had the seat go the way that its parent went, one move at a time, and undid that. It made late entries [wait for a quarantined space on the way](late-entry-waits-for-a-quarantined-space-that-its-job-has-left.md), and [slow after several moves](late-entries-crawl-after-several-moves.md).

**Test.** `TestALaterCutCoversAnEntryThatWasAddedAfterBothMoves` in [move_cut_test.go](../../internal/edge/api/move_cut_test.go) fails without the fix.

**Cost.** Such a writer's edit to such an entry takes one more read for each space that its job has been in, and waits for those spaces' shards, as her edit to the job does.
