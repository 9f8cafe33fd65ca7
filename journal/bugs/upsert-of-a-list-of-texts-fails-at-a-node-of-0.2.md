# An upsert of a list of texts failed at a node of release 0.2

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** During a rolling upgrade the nightly upsert reached an old node, which refused the row.

**Cause.** The importer had begun to send [an update with a whole list](upsert-cannot-add-an-item-to-a-moved-record.md), which only new nodes take.

**Fix.** If that is refused, the row goes again as a `create`.

**Since.** Release 0.4 does not run beside 0.2, so that code and its test are gone.
