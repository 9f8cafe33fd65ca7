# To settle a conflict over an item that has moved makes a second item

**How it showed.** In the same runs as [another fault of `keep`](keep-removes-a-colleagues-item.md). Ana and Bo changed one line's quantity, and Bo then gave the line to another order. Ana kept one side of the conflict, and the line was then in both orders, with no new conflict. Either side does that.

**Cause.** This is inferred from the code. `keep` merges its change into the array of the conflict's record, where a change to a missing item brings that item back. The edit has seen the move, so the server takes it for an addition.

**Fix.** None yet. The change should go to the item where it is now.

**Test.** In `lab/bugs/settling-a-conflict-over-items.test.js`, the two tests "… does not copy an item that has since moved" are expected to fail.

**Cost.** None.
