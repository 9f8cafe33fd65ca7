# Idle spaces stalled every edit

**Found by** an independent test of the limits, by a model. Releases 0.3 and 0.4 have it.

**How it showed.** One writer made 350,000 spaces of one record, and stopped. The node then used 0.6 to 1.8 cores with nothing to do, and another group's ack p99 rose from 11 to 2,213 ms, which breaks P17.

**Cause.** Five pieces of routine work walked every space of the node, most of them under a lock that each transaction needs: the review of what is due, the measurement of the load, the leader's tidying, its count of busy memory, and the warmer's passes.

**Fix.** Routine work now costs as much as has changed.

| Work | What it looks at |
|---|---|
| Upkeep's reviews and measurements | The watched spaces: those with work due, and those that changed in the last minute and would have a fold due if memory ran short |
| The sharing of the disk for history | Every space, but only while the logs are over their budget, and the more seldom the more spaces there are |
| The leader's tidying | A count for each shard. It walks the queues only once it has lost a shard |
| Its count of busy memory | Each queue once, when that turns cold |
| The warmer, and the feed's list of stirred spaces | The front of a list in order of last change. The warmer learns of folds and erasures there too, so its sweep has gone |

Our first idea was to watch every space whose tail is long enough for a fold under the worst shortage. Idle spaces have tails of all lengths, so most of those of a real size would have stayed watched.

**Tests.** `TestIdleSpacesAreNotLookedAtUntilTheyChange` in `internal/shard/upkeep`, `TestIdleSpacesAreCountedAndTidiedWithoutBeingWalked` in `lead`, and `TestADeputyFollowsAFoldThatComesLongAfterTheLastEdit` in `warm`, which now allows one pass.
The finder's script gave a p99 of 23 ms, against 31 ms before the spaces were made, in one run on a busy machine.

**Cost.** Each space that has been edited since its replica was loaded takes about 70 bytes more. A shortage of memory no longer hastens the fold of a space that has been idle for a minute, whose marks can simply be dropped.

**Memory.** The finder also saw that the memos of such spaces took about twice what was counted. A heap profile put most of that in each space's fixed parts, which are now counted too. The case `idle` of `make bench-contain` has 256,000 such spaces.
