# One token's late edits held another group's space

**Found by** an independent test of the core, by a model.

**How it showed.** One of a contractor's jobs had moved to the utility's space, on another shard. In the contractor's pushes, tiny late edits to that job took turns with costly merges in its own space. The utility's ack p99 went over the 250 ms of P17.

**Cause.** Such a push took effect on both shards together. The utility's space was staged first, and stayed so while the merges were computed, for up to half a second each time. On one shard, a pass held both spaces for 250 ms in the same way.

**Fix.** [A guest's stage is ruled out](../a-stage-always-ends.md) once it has kept work waiting for 62 ms more than its commits need, and a guest's pass ends after 20 ms. The finder's story then gave a p99 of 33 ms, in one run on a busy machine.

**Tests.** `TestWorkDoesNotWaitTheUsualTimeForTheStageOfAnotherGroup` in `internal/shard/routing`, `TestAnotherGroupsSpaceIsNotHeldForALargeRunInTheWritersOwn` in `decide`, and the case `guest` of `make bench-contain`.

**Cost.** A backlog with late edits to a busy space of another group may lose a span's work, and then takes a commit for each change of shard for five seconds.
