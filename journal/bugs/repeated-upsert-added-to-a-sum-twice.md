# An upsert that was repeated, or run twice at once, added to a sum twice

**Found by** an independent test of imports and sinks, by a model.

**How it showed.** A file changed a count from 10 to 12, and it ended at 14 for good. Items with no id were doubled too.

**Cause.** Each run has another name, so no receipt joined the two edits.

**Fix.** An upsert's edit says when its row was compared. The leader rejects it if another run has since written to its records, or to a list that it adds to, and the import then compares the row again. To send a sum as a figure would have mended only sums, and would have let a late request undo a newer run.

**Test.** `TestTwoRunsOfOneFileEndAsOneWould` in internal/ops/cli.

**Cost.** The overtaken edits are listed among the space's rejections. A row is bad after five rounds.
