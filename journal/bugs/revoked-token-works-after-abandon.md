# An unsafe recovery undid revocations and erasures

**Found by** an independent test of replication.

**How it showed.** The three disks that held the directory were lost, and `cluster abandon` recovered the cluster. A revoked token then read and wrote through those three nodes. The test for this showed that an old disk also brought back an erased record.

**Cause.** Only a restore read the other copies of these lists. After a recovery nothing gave the directory back what the surviving nodes and the file store still had.

**Fix.** [Package lasting](../../internal/services/lasting) keeps revocations, erasures and orders to set edits aside as one set of lists that only grow. In the first epoch after a recovery, a node takes their union over the file store and the other nodes before it serves, and notes in the directory that this is done. At first only a node that had restarted waited for that. The test then failed on busy cores, since a node that runs on an old disk is already serving when the recovery is ordered. A node that was away gives its copy back when it returns. The first shard's leader repeats the erasures that are missing. To have only the survivors give their copies back would have let an emptied node serve before they did (reasoned, not built).

**Test.** `TestATokenStaysRevokedWhenTheDirectoryIsLost` and `TestAnOldDiskUndoesNoRevocationAndNoErasure` in [lasting_test.go](../../internal/ops/backup/lasting_test.go).

**Cost.** After a recovery, nodes wait for the file store, for up to 2 s for a silent node, and for 2 s more if revocations had been lost. An erased record can be read until its erasure has been repeated. Each start reads one more list in the directory. Release 0.2 ignores that list, so no format has changed.
