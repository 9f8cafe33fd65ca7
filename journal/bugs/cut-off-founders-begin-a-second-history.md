# Seeds on empty or early disks began a second history while they were cut off

**Now stated as a limit.** See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** The zone that the cluster began in was emptied, or put back to copies from before it grew, and started while it could hear no other. It acknowledged edits that the real cluster never got.

**Cause.** Nothing on those disks, and nothing that the nodes could hear, differed from a first start or a loss of power.

**Fix.** None yet for nodes that have the flags of their first start, and [none is possible](../alone-at-the-start.md). The flags can now say more. With `--found=false`, which the files for systemd and Kubernetes set, empty nodes never found a cluster. And a node whose stored map does not know one of its seeds starts no shard cold until that seed has answered.

**Test.** `TestEmptySeedsThatMayNotFoundWaitForTheirCluster` and `TestFoundersThatArePutBackWaitForASeedThatJoinedLater` in `internal/replication/cluster/history_test.go`, and the story `lab/sim/testdata/unheard_seed.txt`. What is left is expected to fail in `lab/sim/known_test.go`. The case of empty seeds was [closed later](../safe-defaults.md).

**Cost.** One more step in a first deployment. A cluster that restarts as a whole waits for any seed that has never joined it, until that answers or is taken off the list.

**Review.** Copies from just after the other zones' nodes were added [still began a second history](old-copies-that-know-their-seeds.md). The proof for empty seeds assumed that founding takes no further step, and now says so. Real processes with the systemd settings were founded, restarted with `--found=false` and without the flag, emptied one at a time and all together, and widened from one node. All did as the guides say. The tests of `--found` fail without it. That of the later seed passes without the wait, since it sees only the message, and the story fails.
