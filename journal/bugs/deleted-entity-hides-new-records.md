# An old app's new order has no customer, because the customer was once deleted

**How it showed.** Customers are [made from their orders](../../docs/cookbook.md#shared-values-become-an-entity). The office deleted one who had no orders, while an old app, offline, took an order from that customer. The order was applied. The new version shows it with a `customer_id` that names nothing, and has no such customer, now or after any later order. There was no conflict.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/deleted-entity-hides-new-records.test.js`, which is expected to fail.

**Cost.** None.
