# A node that returned while the directory was down went on taking a revoked token

**Found by** independent tests of the core and of machines' faults, by a model.

**How it showed.** A token was revoked while one node was cut off or paused. The directory lost its quorum before that node was back. The node was ready, and let the token read and write for as long as the directory was down.

**Cause.** A node asked its peers for their mirrors only once in the life of its process. After that it took its own mirror for complete whenever the directory did not answer.

**Fix.** While a read of the directory is overdue, a node asks all the others for the size of their mirrors every second, and takes a longer one of its epoch. Lists only grow, so that needs no quorum. A `Recall` that has waited a second also starts such a read, which otherwise came only every five.

**Test.** `TestANodeThatReturnsWhileTheDirectoryIsDownLearnsFromItsPeers` in `internal/replication/cluster`.

**Cost.** While the directory is down, each node makes one small call a second to each other node.
