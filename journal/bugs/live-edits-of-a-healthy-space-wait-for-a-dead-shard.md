# Live edits in a healthy space waited for a shard that was down

**Found by** an independent test of the core.

**How it showed.** One shard had no quorum, and 400 tablets each had an edit to a job that had moved there. Another group's small edits, in a healthy shard, took 6 to 9 s each.

**Cause.** A live push kept its place in its own shard's line while its late edit waited for the other shard. Only backlogs had been given a line of their own for that.

**Fix.** Live pushes have one too.

**Test.** `TestLiveEditsPassThoseThatWaitForAnotherSpace` in [late_test.go](../../internal/edge/gateway/late_test.go).

**Cost.** Twice as many live pushes can be in flight if half of them are late. A late edit to a healthy shard can still wait behind those to a dead one.
