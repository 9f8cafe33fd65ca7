# A removal was ignored once a single node's log had been trimmed

**Found by** an independent test of the back office.

**How it showed.** A whole list left out an item that was there by its `seen`. The edit was `applied` with no conflict, and the item stayed.

**Cause.** A single node cannot check a cursor from before its log's start against a return to older disks, so it discarded the cursor. With none, a list loses only its writer's own items. A feed's cursor from before a rollback was discarded likewise.

**Fix.** Such a cursor no longer vouches for anything, but still says which list to compare with, as [a feed line's](save-with-a-feed-lines-cursor-doubles-items.md) does.

**Test.** [`TestARemovalIsMadeAlthoughItsCursorCanNoLongerBeChecked`](../../internal/edge/api/feed_cursor_test.go).

**Cost.** The removal of a colleague's item is then a conflict, as any overwrite with such a cursor is.
