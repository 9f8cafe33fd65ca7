# An item that a program moved between two lists lost its hidden fields

**Found by** an independent test of the HTTP API.

**How it showed.** One edit wrote one job's list without an item, and then another's with it. The second job got a copy with no finding. In the other order, the item moved whole.

**Cause.** The delete was made before anything asked whether another op takes the item.

**Fix.** An entry that another list of the edit has is not deleted. It also moves if the edit deletes its record, or if the same writer has deleted it before.

**Test.** [`TestAListItemKeepsItsHiddenValues`](../../internal/edge/api/item_saves_test.go).

**Cost.** None.
