# A machine that had been replaced was heard again once the other nodes had restarted

**How it showed.** A node hung and was replaced. Its peers restarted, its address led to it again, and they took it for the member that it had been. One replica could then vote twice.

**Cause.** Which processes had been superseded was known only in memory. So was the process at each address, so peers that restarted between the hang and the replacement never knew of a replacement at all.

**Fix.** Each node keeps both in its log, and stores a new process before it listens to it. If its disk is stuck, it listens after half a second, since others may need its report to start. It promises nothing meanwhile: the value is written no later than its next vote or entry. A node that has lost its own disk learns the last 256 again from the hellos of its peers. Its disk and that of the old machine are two bad ones at once, which is beyond the fault model.

**Test.** `TestAReplacedNodeIsToldToStopAlthoughEveryOtherHasRestarted` in `internal/replication/cluster/history_test.go`, and `TestAReplacedProcessIsNotHeardAfterItsWitnessRestarts` in `internal/replication/peer/peer_test.go`.

**Cost.** One fsync before the first link to a node that has restarted, and about 20 bytes in the log for each restart of a peer, for ever.

**Review.** Both tests fail if a node does not recall what it stored. The fault suite now plays this with real processes under load, as `replaced-machine-wakes`, with and without a restart of every other node. The old machine stopped each time, and nothing was lost.
