# A new check showed the finding of one that had been dropped

**Found by** an independent test of the HTTP API.

**How it showed.** A program replaced Seal with Earthing, at another place in a list with no ids. Earthing then read "In good order" in a newer version.

**Cause.** Any shared value, even `done: false`, made two entries the same, and a list did not note that it had guessed.

**Fix.** Entries are matched as an array's items are. A guess about an entry with values that the writer cannot see is a conflict, whether it keeps the entry or removes it.

**Test.** [`TestAListItemKeepsItsHiddenValues`](../../internal/edge/api/item_saves_test.go).

**Cost.** A save with no ids that both drops such an entry and adds another has a conflict, as it has for an array.
