# A slot that was made again or advanced skipped changes

**Found by** an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** The source said `following`, and never had what lay between.

**The cause.** It asked only whether a slot of that name existed.

**The fix.** It stores each position, with the server's identifier, before it confirms that. A slot that is further on is refused.

**The test** is `TestASlotThatHasSkippedChangesIsRefused`.

**The cost.** The slot advances every 2 s, and not every second. The slot that release 0.4 left is believed once.
