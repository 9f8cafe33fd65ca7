# A late delete of an entity read a whole table while its shard waited

**How it showed.** By reading [the fix for an unseen order](unseen-order-loses-its-entity.md), and then in a test, where one delete of a few bytes read all 50 MB of a space's orders. Nothing bounded that, and the shard's other groups wait meanwhile (P17).

**Cause.** References have no index, so the shard searched the table, and built the whole document of each record that the deleter had not seen.

**Fix.** The search counts its steps, as [a relocation](relocation-holds-a-shard.md) does, and has the same bound. It goes in an order, and by weights, on which replicas agree. It reads only the reference, and asks whether a record shows only if that names a deleted entity. With 60,000 orders it took 42 to 90 ms of CPU, on a busy machine.

**Test.** `TestTheSearchForAnEntitysOrdersIsBounded` in `internal/shard/space/aim_test.go`.

**Cost.** Beyond the bound [the delete is rejected](unseen-order-in-a-large-table.md). If a filter on the orders reads their children, those of one order are counted only once they have been read, and a link with no index takes one pass over its table.

**Review.** Its test fails if the sweep is not counted. The search found an unseen order after a fold and a restart, and served two deletes of one edit. At its bound it applied the delete in silence, [which is fixed](unseen-order-in-a-large-table.md). We did not time it, or try a filter that reads children.
