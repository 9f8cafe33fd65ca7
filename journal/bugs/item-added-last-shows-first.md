# An item that was moved to the end of a list showed first

**Found by** an independent test of the fixes to saves.

**How it showed.** One edit moved an item to the end of another job's list, where it showed at the front.

**Cause.** Entries at the end get no position, but one that moves or returns still has its old one.

**Fix.** Such an entry gets a position.

**Test.** [item_saves_test.go](../../internal/edge/api/item_saves_test.go).

**Cost.** None.
