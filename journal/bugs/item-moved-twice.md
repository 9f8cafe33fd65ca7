# An item that two people moved ended in both records, and a move undid a colleague's change

**How it showed.** An array had become a collection. Ana moved a part from job a to b, and Bo, offline, moved it to c. It ended in both, and nobody was told. If Bo only changed the part, it came back in a as well,
or his change was undone, depending on who synced first.

**Cause.** A move is two writes of whole arrays, and each record merges by itself. Nothing tied the removal to the addition.

**Fix.** A shard remembers, for each record, where its items have gone. It rewrites a late edit before the rules judge it (`model/lens/relocate.go`): a change goes to where the item now is, a move takes along the changes that
it had not seen, and a second move or a delete takes the item from its new place, as a conflict with the first mover. To keep the lost side moves it back. The same serves an edit on top of a rejected move.
The log has only ordinary ops, so devices needed no change.

Three cases are conflicts, and not merges. A move brings back a deleted item, and the deleter must then delete it again. Two people who change a deleted item in different records bring it back in both.
And a record remembers only its last 64 KiB of departures, and none once it has moved to another space.

**Test.** `TestAMovedItemEndsInOnePlaceWithEveryChange` in `model/lens/relocate_test.go` plays random moves, changes, removals and rejections. `js/client/test/arrays.test.ts` has the three races on real devices.

**Cost.** A new kind of row. An edit that moves an item, or may concern one that has moved, takes a second proposal, in which the shard reads the records while its other spaces wait.

**Review.** Random edits of many alike items [made it panic](relocation-panics-on-twin-items.md). Its work [had no bound](relocation-has-no-bound.md), it [kept memory that a read gives back](relocation-keeps-wiped-memory.md), and the promise check
[doubled an item](item-shown-twice-doubles.md). All four are fixed. A shard that read the records from the log, and one that read them from a page after a crash, noted the same rows.
