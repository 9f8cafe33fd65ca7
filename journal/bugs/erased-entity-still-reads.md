# An entity still reads after it has been erased

**How it showed.** Customers are [made from their orders](../../docs/reference/cookbook.md#shared-values-become-an-entity), and start with the latest order's address. An admin erased one that had a note. The call succeeded, and the note went, but every read still showed the customer with the address. For a customer whom nobody has written, the call answers 404, "the space has no such record", although the version shows it.

**Cause.** Such a record shows for as long as others refer to it, whether or not anything is stored for it. Its key and the fields that start from them are their values.

**Fix.** The erasure is refused with 422 while a record refers to the entity, and the answer names the collection whose records must go first. To erase those unasked would destroy records that the admin did not name. With `reserve`, which `erase again` uses, only what was written to the entity is erased, and the guide says so.

**Test.** `TestAnEntityIsNotErasedWhileRecordsImplyIt` in `internal/edge/api/erase_test.go`.

**Cost.** To erase an entity reads the records that may refer to it.

**Review.** A second reader judged the refusal right: the values are the orders', which the admin did not name, and nothing undoes an erasure. They tried a late order, a repeat, a reference that cascades, and deleted orders. [The last was a bug](deleted-order-revives-erased-entity.md). With a cascade, `reserve` erases the orders too, and the answer now says so.
