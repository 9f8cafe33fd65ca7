# Small edits to large values escaped the budget if their caller hung up

**Found by** an independent test of the core.

**How it showed.** One token added single tags to sets of 40,000, in 48 spaces at once, and gave up on each request after 500 ms. It held 4.4 of five cores, and another group's ack p99 was 2.4 s.

**Cause.** The work of a small request is charged from the leader's answer, for which the node did not wait once the caller had gone.

**Fix.** The node waits for that answer, within the request's deadline, and keeps the subject's turn meanwhile. In one run on a very busy machine the node then used 0.5 cores, and the other group's median was 3 ms.

**It is still open in part.** The p99 was 845 ms, against 46 ms with padded requests. By reading, the first 48 edits all begin before any is paid for. To have all of a subject's small edits take turns at the leader was not tried.

**Test.** [hangup_test.go](../../internal/shard/routing/hangup_test.go). What is left is expected to fail in [heavy_known_test.go](../../internal/shard/decide/heavy_known_test.go).

**Cost.** An edit whose caller has hung up is more often applied.
