# Two items with one id in a list quietly became one

**Found by** an independent test of the HTTP API, as a lead.

**How it showed.** A create whose list had the same id twice was applied, with one item.

**Cause.** The second create of an id is an update.

**Fix.** Such a list is `invalid`. My first fix gave the second item a new id, as the SDK does. CI then showed that an import took such a row, which it had reported before.

**Test.** [item_saves_test.go](../../internal/edge/api/item_saves_test.go).

**Cost.** A program that sent such a list now gets an error.
