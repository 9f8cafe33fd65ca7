# An old app's new order is hidden in a version whose reference cascades, and nobody is told

**How it showed.** Version 2 makes customers from orders, and version 3 hides a customer's orders with the customer. The office deletes one, and an old app then takes an order from that customer. Versions 1 and 2 show the order, and version 2 shows the customer again. Version 3 shows neither until the customer is restored, and there is no conflict. No value is lost.

**Cause.** An edit is judged by the links of its own version, so the order is applied. A delete conflicts only with writes that are before it in the log, or that it caused to be rejected. By reading, the same holds for any cascade that a version adds to an older field.

**Fix.** None yet. We had a deleted entity hide only the records that were created before the delete. Version 3 then showed the order and the customer, but rejected every edit to the order as `record_deleted`, since a verdict goes by which records are deleted and not by when. We did not try to have the server restore the entity: the old app's edit would need an op on a table that its version lacks, and it would bring back all the orders that the delete was meant to hide. What is wanted is a conflict that a write stores when another version hides its record.

**Test.** `TestAnOldAppsOrderIsNotHiddenInSilenceByADeletedEntity` in `internal/shard/space/known_test.go`, which is expected to fail.

**Cost.** None yet.
