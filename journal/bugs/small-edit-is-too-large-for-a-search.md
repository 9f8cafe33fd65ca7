# A small edit is rejected as `too_large`, because its space is too large to search

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In a second reading of the grounds for rejection. In a space with over about 60,000 orders, a device's delete of a customer is rejected if the device has missed any edit at all.
A late edit that adds an item to a moved record is rejected if the records that have that array take over 256 MiB in the new space. Both are kept. Both spaces are far within their quota.

**Cause.** Neither references nor the ids of items have an index, and a search with no bound broke P17. These rejections are the cost of the fixes for [an order that lost its customer](unseen-order-in-a-large-table.md) and for [a search that stopped in silence](search-for-item-ids-stops.md).

**Fix.** None yet. We let the search for orders run to its end. The delete was then applied, but the shard read the whole table while its other spaces waited, and `TestTheSearchForAnEntitysOrdersIsBounded` failed. Any higher bound only moves the limit.
To apply either edit when its search gives up is what the code did before, and it broke a reference or changed an id in silence. A fix takes an index, which must cover records from before the lens was published, or a search that goes on over several proposals while the edit waits. Neither has been built.

**Test.** `TestADeleteOfAnEntityIsAppliedAmongManyOrders` and `TestALateEditAddsAnItemInAVeryLargeSpace` in `internal/shard/space/known_test.go` are expected to fail.

**Cost.** None.
