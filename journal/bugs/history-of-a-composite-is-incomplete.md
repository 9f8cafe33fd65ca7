# The history of an item shows another item's change, and that of a union has no earlier values

**How it showed.** In a check of the guide to HTTP against a real node. An old app changed two photos of an extracted array in one write. In the history of the first photo, `translated` was the change to the second, under the second's id.
And no event in the history of an item, of a record of a union or of an entity has `previous`. `written` and `overwritten` are right, and so are the records and their conflicts.

**Cause.** The history of a record in a collection that is made from others is that of the record in which it is stored (`internal/shard/reads/history.go`). An event has room for one translated op, and keeps the last, whichever row that is for.
`previous` is read from a table of the reader's version, and such a collection has none.

**Fix.** The read keeps the id of the item that it was asked for, and shows only the translated op with that id. It works out `previous` from the rows that the stored record held before the op. A write that changed only other items is still an event, with no `translated`.

**Test.** `TestTheHistoryOfAnItemHasItsOwnChange` and `TestTheHistoryOfARecordOfAUnionSaysWhatItsFieldsHeld` in `internal/edge/api/read_test.go`.

**Cost.** Each event of such a history translates the stored record once more.

**Review.** We read histories over HTTP after an old app had reordered, changed, removed and re-added items, and a new app had changed one and moved another. We also read those of two namesakes in a union.
Each event had its own record's change and the right `previous`. A moved item's history is that of its new holder, as the guide says. Entities were not tried.
