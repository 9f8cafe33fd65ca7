# An entity that is moved stays behind without its values

**How it showed.** Customers are made from their orders. A customer with a note and an order was moved to another space. The call succeeded, and the customer still read in the old space, with no note. A new note that was sent there was acknowledged, and did not show there: it had replaced the note in the new space.

**Cause.** The move took the stored record. The orders stayed, and went on implying an empty one, while edits followed the stored one.

**Fix.** The move is refused with 422 unless every reference to the entity cascades, in which case its records go with it. That does not depend on whether an order exists yet, since an offline app may have one.

**Test.** `TestAnEntityMovesOnlyIfItTakesAllThatReferToIt` in `internal/edge/api/named_test.go`.

**Cost.** Such an entity cannot move. Move the records that refer to it, and write its fields in the new space.

**Review.** The test fails without the fix. A second reader moved a customer while an old app had a new order for it, which followed, and had given it another order, which stayed: see [the suspicions](../suspicions.md#entities-and-records-with-two-parents). A version that has dropped the orders [let the move through](hidden-order-revives-erased-entity.md), and no longer does.
