# A repeated create took an item out of another record

**Found by** an independent test of the HTTP API.

**How it showed.** A colleague moved an item to another job and deleted the first. A nightly program posted its create again, and the item vanished from the second job.

**Cause.** An entry with no id gets one from its content, and only ids that the caller gave were checked against other records.

**Fix.** Every entry that arrives in a list goes through the same check.

**Test.** [`TestAListItemKeepsItsHiddenValues`](../../internal/edge/api/item_saves_test.go).

**Cost.** None.
