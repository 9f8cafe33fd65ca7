# An upsert blamed a filter for a record that moved while it ran

**Found by** an independent test of imports and sinks, by a model.

**How it showed.** The row was bad, with a false reason.

**Cause.** A space's collection is read once, and a record that arrived later was taken for hidden.

**Fix.** The record is read by its id first. If it is there, the row is looked up afresh with its base, since a record that is read after its base could hide a colleague's write.

**Test.** `TestARowFollowsARecordThatMovesWhileItIsLookedUp` in internal/ops/cli.

**Cost.** The collection is read again in each round that has such a row.
