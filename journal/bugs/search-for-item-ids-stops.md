# In a very large collection, a move can still change an item's id

**How it showed.** By reading. The search for the ids that [a move](move-renames-items-of-new-space.md) or [a late edit](late-edit-renames-item-of-new-space.md) brings stops after 256 MiB of records. An item beyond those is not found, and both items then gain a suffix. No value is lost.

**Cause.** Items have no index, and a search that outlasted every carrier would leave the records frozen for good.

**Fix.** None yet. To refuse when the search stops would turn away every such move into a large space. An index would have to cover the arrays that were written before any version extracted them, and none was built.

**Test.** `TestTheSearchForAnItemsIDReachesEveryRecord` in `model/lens/known_test.go`, which is expected to fail. It lowers the bound.

**Cost.** None.
