# An old app's new order has no customer, because the customer was once deleted

**How it showed.** Customers are [made from their orders](../../docs/reference/cookbook.md#shared-values-become-an-entity). The office deleted one who had no orders, while an old app, offline, took an order from that customer. The order was applied. The new version shows it with a `customer_id` that names nothing, and has no such customer, now or after any later order. There was no conflict.

**Cause.** A reference made an entity exist only if nobody had ever written it. An old app does not have the entity, so nothing judged its order against the delete.

**Fix.** A deleted entity shows again, with its values, while a record refers to it by a write that came after the delete in the log. The feed shows that as a create, and the next write to the entity restores it. Records that referred to it before the delete keep its id, as with any reference that does not cascade.

**Test.** "a deleted entity is back once a later write refers to it, and can be written" in `js/client/test/arrays.test.ts`, and "a later reading brings back one that was deleted" in `docs/reference/cookbook.md`.

**Cost.** A write over HTTP to a deleted entity reads the records that may refer to it. Nodes and devices must be upgraded together.

**Review.** A second reader tried a fresh download, a restart, a pending delete with a pending order, a second delete, a racing write, and each op over HTTP. Devices and the server agreed. Two limits remain, both as for any other reference. An order that reaches the server before the delete keeps the id of a deleted customer, even if the deleter had not seen it. And in a version whose reference cascades, the entity stays deleted and hides later orders too, until it is restored.

The first of those [is now fixed](unseen-order-loses-its-entity.md), and [so is the second](deleted-entity-hides-later-orders.md).
