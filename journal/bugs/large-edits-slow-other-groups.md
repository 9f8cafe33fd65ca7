# Edits of 1 MB without pause took another group's ack p99 past 250 ms

**How it showed.** In the attack `bytes` of `make bench-contain`, another group's ack p99 was 967 and 1,142 ms, and a node grew to 2.4 GB.

**Cause.** The collector let a large heap grow fivefold, so the attack's garbage went into memory that had never been touched. The heap also asked for
huge pages, so each fault cleared 2 MiB. Without huge pages alone the p99 was 290 and 336 ms. Without both it was 92 and 125 ms, at 0.9 GB. These runs
took turns on a busy machine.

**Fix.** A node leaves the collector at Go's own pace, and no longer asks for huge pages. It has since got both gains back [in ways that take new memory slowly](../fixed-costs.md#the-collector).

With the fix, all twenty cases ran once on 32 cores at a load average of about 70. `bytes` (489 ms) and `churn` (391 ms) missed, and the worst of the
others was 186 ms. At a load of about 30, three runs of those two gave 98 to 115 ms and 68 to 112 ms. It has not been tried on a newly started
virtual machine, where it first showed.

At `cc811a7` all twenty cases held in one run, on 32 cores that were nearly idle for its first two thirds. The worst p99 was 164 ms, in `packed`. `bytes` gave 79 ms and `churn` 80.

At `4e60632f`, at a load average of about 100, [the promise check](../../lab/promises/PROMISES.md#results) measured 88 ms with seed 12001, and failed with 309 ms with seed 12002. The first run's overload shared the machine with the second's large edits.

**Test.** Two tests in `internal/ops/cli/memory_test.go` count the bytes that the kernel would have to clear, beside a heap of 512 MiB. Without the fix, `TestANodeLeavesNoMoreRoomForGarbageThanGoDoes` finds room for 2,065 MiB of garbage where Go leaves 514,
and `TestANodeDoesNotAskForHugePages` finds 8 GiB marked for huge pages. `make bench-contain FLAGS='-attacks bytes'` measures the effect, and fails if the p99 is over 250 ms.

**Cost.** More CPU for each live edit. [The earlier measurements](../live-edits.md#the-results) put huge pages at 7%, and the collector's pace was one
of five changes that together saved 12%. Published figures of throughput were measured with both.

**Review.** We put the old collector and huge pages back, and both tests failed as above. Nothing else in the node sets the collector's pace or asks for huge pages. An operator's own `GOGC`, or a kernel that gives huge pages to every process, can still bring either half of the cause back.
We did not run the attack again, since the machine was too busy for a p99 to mean anything. So this checks that the cause is gone, and not that P17 holds.
