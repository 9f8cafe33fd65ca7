# Saving a job's title over HTTP undid the work on its list's items

**Found by** an independent test of the HTTP API.

**How it showed.** A program saved a whole job with `create`, its `base` and its `seen`. A sum in one item went back from 5 to 1, and a remark in another to null.

**Cause.** In a create, each entry was written again whole, with no base.

**Fix.** If a base or a cursor says what the program saw, an entry gets an update of only the fields that differ, at any depth.

**Test.** [`TestStaleSavesOfListsAndRecords`](../../internal/edge/api/stale_saves_test.go).

**Cost.** None.
