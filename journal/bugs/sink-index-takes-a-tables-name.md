# The sink sometimes could not start if a collection was named like an index

**How it showed.** With collections named `customers` and `customers_id_idx`, or `a` and `a_pkey`, about every second first start failed with "relation already exists".

**Cause.** PostgreSQL names an index after its table, and the sink made its tables, each with its indexes, in no fixed order.

**Fix.** It makes the indexes after all the tables, so PostgreSQL chooses names that are free.

**Test.** `TestACollectionMayHaveTheNameThatAnIndexWouldGet` in `internal/ops/sink/limits_test.go`.

**Cost.** None.
