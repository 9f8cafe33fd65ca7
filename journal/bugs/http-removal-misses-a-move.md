# An HTTP removal of an item that had moved unseen gave no conflict

**How it showed.** An office read an item of an extracted array, a colleague moved it, and the office deleted it with its true base. The item went with no conflict, although a device's delete gives one.
It was the same if the office's own writer had moved the item from another form, and then also if an old version took it out of the array.

**Cause.** A node lowers a delete against the record that has the item now, so its write seemed to have seen the move. For an old version, the shard removes the item with a write that has no base, and that is no conflict with its own writer.

**Fix.** Both writes are marked as disputed, as a second move already was. In each, the base has the item in a record that it has left.

**Test.** "a delete that misses a move is a conflict", and the two removals from another form, in `TestAnEditToAnItemMeetsWhatItsWriterHadMissed` in `internal/edge/api/forms_test.go`.

**Cost.** None.
