# A list that was saved with `seen` had its items twice

**Found by** an independent test of the HTTP API.

**How it showed.** The office read [gas, old] and wrote [gas]. In between, another program had sent the list back unchanged. The result was [gas, old, gas].

**Cause.** An entry was dated by the last write to its link, and any create that sends a list back wrote that again.

**Fix.** The dating is gone. The entries come from [the record as the program knew it](stale-array-quietly-brings-back-a-removed-item.md).

**Test.** [`TestASaveIsComparedWithWhatItsCursorHadRead`](../../internal/edge/api/stale_saves_test.go).

**Cost.** None beyond that of reading the past.
