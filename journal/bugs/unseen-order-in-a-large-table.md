# In a large table, an unseen order could still lose its customer

**How it showed.** [The search for an order that a deleter had not seen](unseen-order-loses-its-entity.md) gives up at [a bound](entity-delete-holds-a-shard.md). That allows about 60,000 small orders, or fewer if they are large or unseen. The delete was then applied, and an order that the search had not reached kept an id that named nothing. Nobody was told.

**Cause.** References have no index, and the shard waits for the search. A search that had given up was taken for one that had found nothing.

**Fix.** Such an edit is rejected as `too_large`, and kept, unless the search has already found a reason to leave out each of its deletes. A search with no bound broke P17. To search the log since the deleter's cursor would let replicas differ, since they trim it at different times.

**Test.** `TestADeleteOfAnEntityIsRejectedIfItsOrdersAreTooManyToSearch` in `internal/shard/space/aim_test.go`.

**Cost.** Availability. In a space with that many orders, a device can delete a customer only if it has missed no edit. A retry keeps the edit's cursor, so the delete must be made again after a sync. An HTTP delete with no `seen` needs no search. An index of references would avoid the rejection.

**Review.** We tried an edit that deletes two customers, of which the search spares only one, an edit that also changes an order, and a restart. Each was rejected, and no customer went.
The cost is as described: one missed order of another customer is enough for a rejection.
