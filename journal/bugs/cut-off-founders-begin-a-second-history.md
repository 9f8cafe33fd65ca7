# Seeds on empty or early disks began a second history while they were cut off

**How it showed.** The zone that the cluster began in was emptied, or put back to copies from before it grew, and started while it could hear no other. It acknowledged edits that the real cluster never got.

**Cause.** Nothing on those disks, and nothing that the nodes could hear, differed from a first start or a loss of power.

**Fix.** None yet for nodes that have the flags of their first start, and [none is possible](../alone-at-the-start.md). The flags can now say more. With `--found=false`, which the files for systemd and Kubernetes set, empty nodes never found a cluster. And a node whose stored map does not know one of its seeds starts no shard cold until that seed has answered.

**Test.** `TestEmptySeedsThatMayNotFoundWaitForTheirCluster` and `TestFoundersThatArePutBackWaitForASeedThatJoinedLater` in `internal/replication/cluster/history_test.go`, and the story `lab/sim/testdata/unheard_seed.txt`. What is left is expected to fail in `internal/replication/cluster/known_test.go` and `lab/sim/known_test.go`.

**Cost.** One more step in a first deployment. A cluster that restarts as a whole waits for any seed that has never joined it, until that answers or is taken off the list.
