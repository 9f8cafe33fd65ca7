# A loopback node that has lost its data founds an empty cluster

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** The settings allow a founding if the data directory was deleted from among other files, or is empty under `--no-auth`. The test checks that decision, and starts no node.

**Cause.** The node looks just like a first trial.

**Fix.** None is possible while the scripts of release 0.2 keep working. This is reasoned. One such script deletes its data directory and starts a node on loopback, and must get a new cluster. An operator whose directory was deleted by mistake starts the node with the same flags, on a machine with the same files and the same past, and must not. No note, wherever it is kept, differs between the two, and the first request can be the same too.

So the only fix is that no node founds a cluster unasked, which a release that may break those scripts can do. [Three other designs](empty-disk-behind-a-proxy-founds-a-cluster.md) were weighed.

Release 0.4 [refuses the first migration if the file store shows an earlier cluster](../former-stores-and-founding.md#founding-a-cluster-unasked), and always warns that it has founded one.

**Test.** It is in [found.txtar](../../internal/ops/cli/testdata/found.txtar).

**Cost.** None so far.
