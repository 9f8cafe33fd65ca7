# A node behind a proxy founds an empty cluster when its volume is not mounted

**Found by** an independent test of what the documents admitted as limits.

**How it showed.** A single node listened on loopback behind a proxy, and checked tokens. It restarted without its data volume, answered a read with no records, and acknowledged a write. That record was gone once the volume was back.

**Cause.** Any node that listened only on loopback was taken for a trial, which needs no `cluster found`.

**Fix.** A node with a `--public-url` that is not on loopback is no trial. Nor is one that checks tokens, if its data directory exists already or would lie in an empty one. That is how a mount point looks without its volume, and how a new disk looks.

The simpler rule is that no node which checks tokens is a trial. We did not take it, because the guide of release 0.2 lets a script start such a node on a new path with no further step, and nearly every test of an app with users does. So a node whose directory has been deleted from among other files, and which has no `--public-url`, still begins again. Its flags and its disk are then exactly those of such a script.

**Test.** `TestByDefaultOnlyNodesOnLoopbackFoundACluster` in `internal/ops/cli`.

**Cost.** A script that makes the data directory itself, and starts a node with auth in it, needs `cluster found` or `--found`.
