# Seeds that all lost their disks founded a second cluster beside the living one

**How it showed.** The three seeds were in one zone, which was started on empty disks. They became ready with no data, and acknowledged edits that the real cluster never got. A surviving node then refused to start.

**Cause.** The seeds asked only each other, and ignored the members that were calling them.

**Fix.** A seed listens for two seconds before it says that it is empty. It asks every other node that has called it for the map, and does not found while one of those may have a cluster. Seeds that hear nobody see exactly what first founders see, so the documents now say that seeds should span zones.

**Test.** `TestSeedsThatAllLoseTheirDisksRejoinTheirCluster` in `internal/replication/cluster/history_test.go`.

**Cost.** Founding a cluster takes two seconds longer. A single node does not wait.

**Review.** Seeds that are cut off from the other zones as they start were seen to [found a second cluster still](cut-off-founders-begin-a-second-history.md).
