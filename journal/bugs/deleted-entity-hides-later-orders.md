# An old app's new order was hidden in a version whose reference cascades, and nobody was told

**How it showed.** Version 2 makes customers from orders, and version 3 hides a customer's orders with the customer. The office deletes one, and an old app then takes an order from that customer. Versions 1 and 2 showed the order, and version 2 showed the customer again. Version 3 showed neither until the customer was restored, and there was no conflict. No value was lost.

**Cause.** An edit is judged by the links of its own version, so the order is applied. A delete conflicts only with writes that are before it in the log, or that it caused to be rejected. By reading, the same holds for any cascade that a version adds to an older field.

**Fix.** The server adds a restore of the entity to an edit that refers to it, if some version in use has that reference cascade. So all versions show the customer, as the cookbook says. A write to that customer at version 2 already made the same restore. Such a reference is always a plain field, so the server reads no record.

A first attempt had a deleted entity hide only the records that were created before the delete. Version 3 then showed the order, but rejected every edit to it, since a verdict goes by which records are deleted and not by when.

**Test.** `TestAnOrderFromADeletedEntityShowsInAVersionThatCascades` in `internal/shard/space/aim_test.go`, and "every version agrees on a customer whose delete races with an old app's order" in `js/client/test/operations.test.ts`.

**Cost.** The customer's older orders come back in version 3 too, and the deleter is not told. An old app does that even by saving an old order together with its customer. No rule judges the restore. The log may have an op on a collection that the edit's version lacks, which the checker of histories would take for an invalid edit. Its workloads have no entities.
An order that was taken before the cascade was published is still hidden by it. So is any record below a deleted parent that is not an entity, if only another version has that cascade: it shows in its writer's version, and in the others once the parent is restored.

**Review.** The Go test fails without the restore. One edit of 4,096 orders restored as many customers, and the space read the same after a crash and a fold. A rejected order restored nothing. A late order followed its customer to another space, and restored it there. A late delete at version 3 hid an unseen order, with a conflict. We found nothing wrong. We did not try devices or a sink.
