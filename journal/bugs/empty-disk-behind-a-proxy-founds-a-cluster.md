# A node behind a proxy founds an empty cluster when its volume is not mounted

**Found by** an independent test of what the documents admitted as limits.

**How it showed.** A single node listened on loopback behind a proxy, and checked tokens. It restarted without its data volume, answered a read with no records, and acknowledged a write. That record was gone once the volume was back.

**Cause.** Any node that listened only on loopback was taken for a trial, which needs no `cluster found`.

**Fix.** A node with a `--public-url` that is not on loopback is no trial. Nor is one that checks tokens, if its data directory exists already or would lie in an empty one. That is how a mount point looks without its volume, and how a new disk looks.

The simpler rule is that no node which checks tokens is a trial. We did not take it, because the guide of release 0.2 lets a script start such a node on a new path with no further step, and nearly every test of an app with users does. So a node whose directory has been deleted from among other files, and which has no `--public-url`, still begins again. Its flags and its disk are then exactly those of such a script.

**Test.** `TestByDefaultOnlyNodesOnLoopbackFoundACluster` in `internal/ops/cli`.

**Cost.** A script that makes the data directory itself, and starts a node with auth in it, needs `cluster found` or `--found`.

**What is left, and why.** A bare `serve` on loopback still founds a cluster if its directory has gone. `TestALoopbackNodeFoundsNoClusterInPlaceOfALostOne` is expected to fail. The following is reasoned.

Take a developer who deletes the data directory to start afresh, and an operator whose directory was deleted by mistake. The flags, the disk and the whole past of the machine are the same. The guides of release 0.2 promise the first a new cluster with no further step, so the second gets one too. We weighed four ways out.

| Design | Why it was not taken |
|---|---|
| No node founds unasked | It closes the bug and removes every special case. But every script and test that starts a node as release 0.2 describes would stop working |
| A note outside the data directory says that the node has run before | Both stories have that note. It would also be lost with a container |
| A cluster that founded itself stops once a client names another cluster | The developer's browser does that too, with yesterday's store. Any token could stop such a cluster (P17), and writes over HTTP name no cluster, so they are acknowledged until a device comes |
| It stops at a request with a proxy's headers | A development server or a tunnel sends those too, and nginx by default sends none |

A device that has synced before [gives the new cluster nothing](../cluster-id.md), and keeps its edits. New devices and HTTP callers are not protected. `--found=false`, or a `--public-url` that is not on loopback, protects them.
