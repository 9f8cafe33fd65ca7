# A writer who was cut off could still edit the entry that she had added late

**Found by** an independent test of the core.

**How it showed.** A job moved twice, and Ana of its first crew then added an entry. The second move was asked for again with `cutOff`. Her edits to the job were then forbidden, but those to the entry were applied.

**Cause.** The entry's seat went straight from her space to the third, so the second had no pointer for it that could be cut.

**Fix.** Such a seat goes the way that its parent went, one move at a time.

**Test.** "A later cut covers an entry that was added after both moves" in [move_test.go](../../internal/edge/api/move_test.go).

**Cost.** A late create takes one more read, and one move of its seat for each that its parent has made.
