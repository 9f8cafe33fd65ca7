# `restore --since` refused the file store of a restored cluster

**Found by** an independent test of the operator's tools.

**How it showed.** The guide says to name that store, and the command said that it was not the cluster's.

**Cause.** A store was known only by its notes, and this one had none.

**Fix.** A directory that a cluster has claimed is accepted if it has no notes of any cluster. A bucket cannot list those of other clusters, so it is still refused, and the message says that it can be left out.

**Test.** `TestARestoreTakesAStoreWithNoNotesButNotAnotherClusters` in `internal/ops/backup/sources_test.go`, which failed without the fix.

**Cost.** None.
