# In a very large collection, a move could still change an item's id

**How it showed.** By reading. The search for the ids that [a move](move-renames-items-of-new-space.md) or [a late edit](late-edit-renames-item-of-new-space.md) brings stopped after 256 MiB of records. An item beyond those was not found, and both items then gained a suffix. No value was lost.

**Cause.** Items have no index, and a search that outlasted every carrier would leave the records frozen for good.

**Fix.** A search that does not reach the end of its table says so. The move is then refused as `too_large`. A late edit that adds an item with a chosen id is rejected as `too_large`, and kept, and the batch's other edits are decided as usual.
The collections of one search share the 256 MiB, where each had an equal part.

**Test.** `TestNoItemArrivesUnlessTheSearchForItsIDHasEnded` in `internal/shard/space/collisions_test.go`. It lowers the bound.

**Cost.** Availability. If the records that have the array take over 256 MiB in one space, no record with such an item can move there, and no late edit can add one. An old app's items have derived ids, and are not affected.
An index would avoid that, but it would have to cover the arrays that were written before any version extracted them.

**Review.** We read how a move and a batch of late edits share the bound, and tried very long ids. [One of those could make the search outlast its bound](long-item-id-stalls-the-search.md), which is fixed.
