# Work on a job's children never reaches the database if the job's row is deleted and inserted again

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** The database deleted a job and inserted it again. Meanwhile a tablet delivered a part that it had added, or a change to one. The part came back with the job, but never reached its row, and nothing was listed.

**The cause.** Write-back passes over a child that is hidden with its parent. The edit that brought it back was the source's own, which it does not read from the feed.

**The fix.** A batch that restores a record puts its space in doubt, if a table below that one is written back. The comparison then finds the children. See `planning.commit` in `internal/ops/source/plan.go`.
To follow the `stale` of the source's own edits was the other option. Every edit would then have had to be parsed, and others than restores name whole collections too.

**The test** is `TestChildrenThatComeBackWithTheirParentsRowAreWrittenBack`.

**The cost** is a comparison of one space after such a batch, in the background.
