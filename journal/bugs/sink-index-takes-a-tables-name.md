# The sink sometimes could not start if a collection was named like an index

**How it showed.** With collections named `customers` and `customers_id_idx`, or `a` and `a_pkey`, about every second first start failed with "relation already exists".

**Cause.** PostgreSQL names an index after its table, and the sink made its tables, each with its indexes, in no fixed order.

**Fix.** It makes the indexes after all the tables, so PostgreSQL chooses names that are free.

**Test.** `TestACollectionMayHaveTheNameThatAnIndexWouldGet` in `internal/ops/sink/limits_test.go`.

**Cost.** None.

**Review.** The test fails if each table is made with its indexes. We added collections that take PostgreSQL's second choice of a name too (`orders_pkey1`), names of 58 to 63 bytes whose indexes' names must be cut, and `pg_class` and `text`. The sink started, and copied again after a restart.
