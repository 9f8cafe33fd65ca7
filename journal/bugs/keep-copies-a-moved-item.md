# To settle a conflict over an item that has moved makes a second item

**How it showed.** In the same runs as [another fault of `keep`](keep-removes-a-colleagues-item.md). Ana and Bo changed one line's quantity, and Bo then gave the line to another order. Ana kept one side of the conflict, and the line was then in both orders, with no new conflict. Either side does that.

**Cause.** This is inferred from the code. `keep` merges its change into the array of the conflict's record, where a change to a missing item brings that item back. The edit has seen the move, so the server takes it for an addition.

**Fix.** `keep` looks for a missing item in the table's other records, and makes the change there. An item that has since been removed stays removed. One comes back only if its removal or move was the other side of the conflict, and it then moves back from where it is, with any later changes. At first we left that to the server, which copied the item if it had no note of its leaving.
Items with no key [could still be copied](moved-item-is-not-recognised.md), until a later fix.

**Test.** In `js/client/test/items.test.ts`, "version … keeps the side that … where the item has gone", and "an item that is brought back from another record twice is there once".

**Cost.** If an item is missing, `keep` reads the table's records on the device.

**Review.** We kept the lost side at both versions, after the item had been removed and another record had a namesake. With a key, the namesake was spared. With ids that an old app chose, [it was overwritten or moved](keep-changes-an-item-with-the-same-id.md), which is now fixed.
