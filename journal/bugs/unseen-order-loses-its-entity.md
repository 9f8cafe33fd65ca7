# An order had no customer, because it reached the server just before the customer was deleted

**How it showed.** Customers are made from their orders. Ana, offline, deleted one, while an old app took a new order from that customer. If the order arrived second, [the customer came back](deleted-entity-hides-new-records.md). If it arrived first, it kept an id that named nothing, and nobody was told.

**Cause.** A reader brings back an entity only for a reference that is later in the log than the delete. A record does not keep what its deleter had seen.

**Fix.** The server looks for a visible record that has come to refer to the entity by another author's write, or by an arrival, which the deleter had not seen. If there is one, it leaves out the delete. (It first logged a restore after it: see the review.) So the customer is there in either order, with its values. An HTTP delete with no `seen` is for the entity as it is.

**Test.** `TestADeletedEntityStaysForAReferenceThatItsDeleterHadNotSeen` in `internal/shard/space/aim_test.go`.

**Cost.** A delete of an entity that has missed any edit starts a proposal of its own, in which the server reads the records that could refer to it, [up to a bound](unseen-order-in-a-large-table.md). Neither order of arrival is a conflict. The entity stays if the new order is later cancelled, whereas in the other order it goes again.

**Review.** Its test fails without it. We tried large tables, a rule on creates, a move of the entity with its orders, a namesake in the old space, and real devices at three versions. The fix had caused [an unbounded search](entity-delete-holds-a-shard.md) and [three wrong outcomes](entity-delete-is-refused-or-undone.md), which are fixed. We did not run a sink.
