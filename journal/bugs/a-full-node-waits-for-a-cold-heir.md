# A full node waited for a cold heir

**Found by** a model, in the logs of 30 real nodes that lost two zones in turn.

**How it showed.** The planner took 29 shards from full nodes. Ten of those handovers came 3.7 to 42 s after they were planned, and the node's queue grew meanwhile. The planner took it to be relieved.

**Cause.** A leader waits for up to a minute while its heir warms up. A replica that is not the deputy starts from nothing, and warming gives way to all other work, so it is slowest when it is needed most.

**Fix.** A node that uses 80% of its CPU does not wait, unless the heir has returned in the last 15 s and so is cold for all of its shards.

**Test.** `TestAStrainedLeaderWaitsForAColdHeirOnlyIfThatHasJustReturned`.

**Cost.** The heir unpacks the same pages, but some while edits wait for them.
