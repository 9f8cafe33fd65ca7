# Adding a step at the front over HTTP undid a colleague's reordering

**Found by** an independent test of the HTTP API.

**How it showed.** The office read [Open, Vent], and a technician put Vent first. The office added Sign at the front, and the list became [Sign, Open, Vent], with no conflict.

**Cause.** Unless all new entries were at the end, every entry got a new position.

**Fix.** Only the entries that were added or moved get one, between their neighbours, as in the SDK. The Go client shares this code. The Go module for fractional indexes could not be fetched, so `between` is written here.

**Test.** [`TestStaleSavesOfListsAndRecords`](../../internal/edge/api/stale_saves_test.go).

**Cost.** A position grows by about one character for every six insertions at one place. If a program has used texts as positions between which no key fits, all entries are still placed anew.
