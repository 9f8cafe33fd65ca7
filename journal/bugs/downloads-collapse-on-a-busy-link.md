# Downloads collapsed when a link between nodes was the bottleneck

**How it showed.** 1,536 new devices downloaded through one node of three, over links of 2 MB/s. The links stayed full, and 2
devices finished in 40 s, where there was room for about 340.

**Cause.** Each pull had 10 s, which included its answer's wait for the link. Once the line was longer than that, every answer
reached the front as its time ran out, crossed the link, and was thrown away.

**Fix.** A pull is given up only when neither it nor any that began before it has been answered for 10 s. So a line that moves
wastes nothing, whether it waits for a link or for a disk.

**Test.** `TestPullsThatWaitForABusyLinkAreNotGivenUp` in `internal/edge/gateway/admission_test.go`.

**Cost.** While such a line drains, a pull to a shard that is down takes longer than 10 s to fail.

**Review.** The reproduction was run again, and passes. Reading found no way for a pull to a shard that is down to wait for ever.
