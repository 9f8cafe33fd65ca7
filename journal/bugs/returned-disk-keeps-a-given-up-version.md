# A node whose disk is from before an unsafe recovery reads one field as another

**Found by** an independent test of replication.

**How it showed.** A version 2 that added `pressure` was lost in `cluster abandon`, and one that added `depth` was published in its place. A node was then started on its old disk, and was refilled. It showed every `depth` as `pressure`, and the shards that it led rejected valid edits.

**Cause.** A replica gave the node its catalog as soon as it opened, which is before the fence has compared it with anything. The node kept whichever catalog was longer. The store also shared one compiled catalog among all shards with the same revision, so the refilled shards got the old one too.

**Fix.** The store knows a compiled catalog by a digest of its entries. The catalog that a replica opens with is no longer given to the node. In each epoch, a node compares its catalog with the directory's before it admits a device or a request, tells a shard of an entry, or gives the directory entries back.

That comparison also covers a node that was cut off during the recovery and never restarted. It stops, since open connections and several caches know entries only by their numbers. A restart mends it.

**Test.** `TestADiskFromBeforeARecoveryDoesNotBringBackAVersionThatWasGivenUp` in `internal/node`, and `TestANodeThatUsesAnEntryWhichWasGivenUpStopsBeforeItServes` in `internal/shard/routing`.

**Cost.** After an unsafe recovery, a node admits nobody until it has read the directory once. That was already so after a start.
