# A move changes the id of an item that the new space already had

**How it showed.** Two spaces each had a photo `1`, in an extracted array. One job moved to the other space. The move was not refused as `id_taken`. The photos became `1@a` and `1@b`, and an update of `1` in the new space was rejected as `record_missing`. A late edit can do the same: a writer with no right to the new space created a photo under an id that it used, and was not refused as `forbidden`.

**Cause.** An item of an extracted array is no stored record, and a move checked only the ids of stored records.

**Fix.** Before the records arrive, the carrier asks the new space whether one of its items would lose its id, and the move is then refused as `id_taken`. The items of deleted records count. The late edit is [a bug of its own](late-edit-renames-item-of-new-space.md).

**Test.** `TestAMoveLeavesTheItemsOfTheNewSpaceTheirIDs` in `internal/edge/api/move_test.go`.

**Cost.** Items have no index. So a move of a record that has an item whose id was chosen, and not derived, waits for a pass over that table in the new space, which the mover pays for. For 100,000 records with 300,000 items, the move took 2.8 s on a busy machine. So that it always ends, the pass stops after 256 MiB, and [the move is then refused](search-for-item-ids-stops.md).

**Review.** I tried arrays whose items each record numbers for itself, with and without a key and as a list, and a record that goes there and back. The fix [refused those ordinary moves](numbered-items-stop-a-move.md), and its pass [held the whole table in memory](search-for-item-ids-holds-its-table.md). Both are fixed. The pass is a read, which is charged to its carrier and yields its core, so the shard does not wait for it. The moving records do, and so does whoever reads a page of the old space.
