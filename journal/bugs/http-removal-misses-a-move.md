# An HTTP removal of an item that had moved unseen gave no conflict

**How it showed.** An office read an item of an extracted array, a colleague moved it, and the office deleted it with its true base. The item went with no conflict, although a device's delete gives one.
It was the same if the office's own writer had moved the item from another form, and then also if an old version took it out of the array.

**Cause.** A node lowers a delete against the record that has the item now, so its write seemed to have seen the move. For an old version, the shard removes the item with a write that has no base, and that is no conflict with its own writer.

**Fix.** Both writes are marked as disputed, as a second move already was. In each, the base has the item in a record that it has left.

**Test.** "a delete that misses a move is a conflict", and the two removals from another form, in `TestAnEditToAnItemMeetsWhatItsWriterHadMissed` in `internal/edge/api/forms_test.go`.

**Cost.** None.

**Review.** A removal was tried in 24 ways: at both versions, with and without a base and a cursor, and after a colleague's move, a move and its return, and the writer's own move. A writer that knew of its move had no conflict, and `lost.set` brought the item back once.
[An edit that also changes the item](change-and-delete-miss-a-move.md) still gives no conflict. The tests were not run with the fix undone.
