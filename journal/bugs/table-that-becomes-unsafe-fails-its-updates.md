# A table that becomes unsafe to publish fails its updates while no source runs

**Who found it.** It was noted with [the independent tests of the source](../independent-tests-of-the-source.md), by a model.

**How it shows.** The source has followed a table, and is stopped. The table's key is then made deferrable, which is harmless by itself. Every `UPDATE` of that table now fails. See [the script](../../lab/open/admitted/table-that-becomes-unsafe-fails-its-updates-while-no-source-runs.mjs).

**The cause.** PostgreSQL refuses to update a published table that has no usable replica identity. A running source takes such a table out of its publication within 5 s, and a stopped one cannot.

**Why it is open.** Nothing of the product runs in the database meanwhile. No attempt at a fix is recorded.
