# A node that listed one seed would not start on a damaged store, and said to restore a backup

**How it showed.** It said that no other node had a copy, in a cluster of three replicas. An operator who obeyed would have lost edits.

**Cause.** Whether there were other copies was judged by the flags, which say only how a cluster would be founded.

**Fix.** The `NODE` file records the cluster's number of replicas, and both the store and the log go by that.

**Test.** `TestANodeThatListsOnlyItselfKnowsThatOthersHaveCopies` in `internal/replication/cluster/history_test.go`.

**Cost.** The `NODE` file has one more field.

**Review.** The test was seen to fail when the node goes by its flags.
