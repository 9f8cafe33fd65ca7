# A node that was short of CPU kept its devices waiting for minutes

**How it showed.** In a storm, another program took nine tenths of one node's core. 145 devices were still waiting there 30 s
after the last had arrived. With the same node killed, every device synced.

**Cause.** The node was marked as slow and gave up its shards, but it still welcomed devices and answered their pings. Nothing
sent away a device that had a push waiting.

**Fix.** While a node is marked as slow and another is not, it sends away each device whose push has waited for 3 s. A device that
comes back may wait twice as long each time, so one that knows no other node still has its turn. With `--steer false` no node was
marked at first. Now one is, and gives up its shards too. Its devices are told to connect again, and are given no URL.

**Test.** `TestADeviceThatWaitsAtASlowNodeIsSentToTheOthers` in `internal/edge/gateway/shed_test.go`, and
`TestASlowNodeIsMarkedAlthoughDevicesAreNotSteered` in `internal/replication/cluster/disks_test.go`.

**Cost.** A device that can reach only the slow node loses its place in the queue a few times.

**Review.** The reproduction was run again, and passes. By reading, a device is never sent to the node that it is leaving, and a push that is cut off is only a repeat when it is sent again.
