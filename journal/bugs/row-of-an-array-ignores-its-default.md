# A new row of an extracted array lacked its default

**Found by** an independent test of the HTTP API.

**How it showed.** After `{add: parts.quantity, default: 1}`, an item that version 1 added had the quantity 1, and a row that version 2 created had null.

**Cause.** Only the lens knows such a default, and it gives it only to writes from the older side.

**Fix.** A new row is passed down to the oldest form of its array and up again. The fields that its op leaves out take what that gives.

**Test.** [`TestARowOfAnArrayIsWrittenAsARecordIs`](../../internal/edge/api/item_saves_test.go).

**Cost.** Two passes of the lenses over one item, for each new row.
