# Small edits to large values escaped the budget if their caller hung up

**Found by** an independent test of the core.

**How it showed.** One token added single tags to sets of 40,000, in 48 spaces at once, and gave up on each request after 500 ms. It held 4.4 of five cores, and another group's ack p99 was 2.4 s.

**Cause.** The work of a small request is charged from the leader's answer, for which the node did not wait once the caller had gone.

**Fix.** The node waits for that answer, within the request's deadline, and keeps the subject's turn meanwhile. In one run on a very busy machine the node then used 0.5 cores, and the other group's median was 3 ms.

**The first burst** needed a second fix. The p99 was still 845 ms, since the first 48 edits all began before any was paid for. The leader now times a subject's small edits while it decides them. If those under way have together taken over 16 ms, the next leaves its transaction untouched and waits for the subject's turn, as a large edit does. We did not have all small edits take turns, since each would then wait a round of the scheduler for the one before.

On a node of three cores, the other group's p99 during the burst was 372 and 493 ms before, and 40 and 76 ms with a first version of this fix. That version let one edit begin beside the slow ones, which the test showed. The final one waits for them, and was not timed.

**Test.** [hangup_test.go](../../internal/shard/routing/hangup_test.go), and `TestASubjectsSmallEditsWaitBehindOneThatHasProvedCostly` in [heavy_test.go](../../internal/shard/decide/heavy_test.go).

**Cost.** An edit whose caller has hung up is more often applied. By reasoning, if many devices share one subject, a new leader reads their spaces one after another, so they wait longer after a failover.
