# An entity could be erased or moved through a version that does not show its orders

**How it showed.** Version 3 filtered out archived orders, or dropped orders altogether. An admin erased a customer at that version, and the call succeeded. Version 2 still showed the customer, and so did version 3 once an order was no longer archived. If orders were dropped, a move likewise left the customer behind in version 2, without its values.

**Cause.** [The refusal to erase](deleted-order-revives-erased-entity.md) counted only the records that meet the conditions of the asker's version. It and [the refusal to move](moved-entity-stays-behind.md) knew only that version's references.

**Fix.** Both go by every version that is neither withdrawn nor retired, and an erasure counts a record whatever its conditions say. A reference of another version does not stop a move if some version in use has it cascade.

**Test.** `TestAnEntityIsNotErasedOrMovedFromUnderRecordsThatTheAskersVersionHides` in `internal/edge/api/named_test.go`.

**Cost.** The admin may have to erase the orders at an older version first, or pass `reserve`.

**Review.** Its test fails without it. We erased and moved customers, with and without orders, through versions that rename the orders, partition them, remove the reference or have it cascade. Only the cascade lets one with orders go, and one without orders can always be erased. We found no bug.
