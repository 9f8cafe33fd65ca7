# An HTTP edit to an item or a first row forgot what its writer had seen

**How it showed.** Each of these edits had its true base and cursor, and a device's same edit did the right thing.

- A save of an extracted array's item undid a colleague's move, and a second move won, with no conflict. A create took the item back and dropped the fields that it left out.
- A change to an item that had been removed was `record_missing`, and could never be applied. A delete of it rejected the whole edit.
- An item with the key of one that a colleague had just added was doubled.
- A write to a field that shows a list's first row made a second row behind a colleague's, and so did not show.

**Cause.** A node lowers such an edit against the records as they are. It then gave the edit a base and a cursor which said that its writer had seen those.

**Fix.** The lowering compares the op's base with what it finds, and takes what the base does not say from the records as they were at the cursor. A parent that equals the op's own base moves nothing. A move over an unseen move, a change that
brings an item back, and a write to another first row are marked as disputed, which makes each a conflict. To lower against the past alone would not do, since the log may have been trimmed, and since the writer's own later edits are not in it.

With neither a base nor a cursor that the log still covers, nothing says what the writer saw, and the edit goes by the records as they are.

**Test.** `TestAnEditToAnItemMeetsWhatItsWriterHadMissed` and `TestAWriteToAFirstItemMeetsWhatItsWriterHadMissed` in `internal/edge/api/forms_test.go`.

**Cost.** A move, or an edit to a missing item, searches the collection once more if it has a cursor and no whole base. It replays the records that others have changed since.

**Review.** The first reproductions now give a Go device's results. Random creates, changes, moves and deletes of items with true bases gave the right items and no conflict. [A delete that missed a move](http-removal-misses-a-move.md) was still silent, and is mended.
