# An entity still reads after it has been erased

**How it showed.** Customers are [made from their orders](../../docs/cookbook.md#shared-values-become-an-entity), and start with the latest order's address. An admin erased one that had a note. The call succeeded, and the note went, but every read still showed the customer with the address. For a customer whom nobody has written, the call answers 404, "the space has no such record", although the version shows it.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/erased-entity-still-reads.test.js`, which is expected to fail.

**Cost.** None.
