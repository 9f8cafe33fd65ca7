# In a large table, an unseen order may still lose its customer

**How it showed.** [The search for an order that a deleter had not seen](unseen-order-loses-its-entity.md) gives up at [a bound](entity-delete-holds-a-shard.md). That allows about 60,000 small orders, or fewer if they are large or unseen. The delete is then applied, and an order that the search did not reach keeps an id that names nothing, as those that the deleter saw do. No value is lost, and the customer can be restored.

**Cause.** References have no index, and the shard waits for the search.

**Fix.** None yet. We tried a search with no bound, which broke P17. The others we only thought through. To reject the delete would refuse nearly every one in a large and busy space. To search the log since the deleter's cursor would let replicas differ, since they trim it at different times. The proposer could search at the writer's expense, but the shard would still have to cover the edits that came in between. An index of references would do.

**Test.** `TestADeletedEntityStaysForAnUnseenOrderInALargeTable` in `internal/shard/space/known_test.go`, which is expected to fail.

**Cost.** None yet.
