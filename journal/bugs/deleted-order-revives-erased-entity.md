# An entity could be erased while a deleted record held its values

**How it showed.** A review of [the refusal to erase an implied entity](erased-entity-still-reads.md) deleted a customer's only order, and then erased the customer. The call succeeded. The deleted order still held what the customer starts from, and could be restored.

**Cause.** The refusal counted only the records that show.

**Fix.** It also counts those that are deleted, or hidden with a parent, and names one.

**Test.** `TestADeletedRecordKeepsItsEntityFromBeingErased` in `internal/edge/api/named_test.go`.

**Cost.** The admin must erase the deleted records too, or pass `reserve`.

**Review.** The test fails without the fix. An order that the admin's version filters out or has dropped [still let the erasure through](hidden-order-revives-erased-entity.md), and no longer does.
