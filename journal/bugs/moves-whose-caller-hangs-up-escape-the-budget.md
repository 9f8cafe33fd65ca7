# Moves escaped the budget if their caller hung up

**Found by** an independent test of the core.

**How it showed.** One token moved jobs of 8,000 entries to and fro, and gave up on each request after 300 ms. Other groups' acks took longer than P17 allows.

**Cause.** A move is charged from its answer, as [a small edit is](small-edits-to-large-values-escape-the-budget.md).

**Fix.** The same: the node waits for the answer. It then used 2.5 cores whether the caller hung up or not. **That P17 now holds has not been shown:** on a machine with three times as much work as cores, the p99 was 614 ms, and 456 ms with a patient caller.

**Test.** [hangup_test.go](../../internal/shard/routing/hangup_test.go).

**Cost.** None.
