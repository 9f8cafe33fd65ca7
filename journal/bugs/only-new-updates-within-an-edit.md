# With `onlyNew`, an edit's second create of an id updated the first

**Found by** an independent test of the HTTP API, as a lead.

**How it showed.** Both ops were applied, and the first one's values were gone.

**Cause.** Only the records from before the edit were checked.

**Fix.** The edit is rejected as `id_taken`.

**Test.** [stale_saves_test.go](../../internal/edge/api/stale_saves_test.go).

**Cost.** None.
