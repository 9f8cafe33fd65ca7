# A list that had been an array lost an item which the writer had not seen

**Found by** an independent test of the HTTP API.

**How it showed.** A program wrote the list with `seen` and no base. A photo that a technician had added since was removed, with a conflict.

**Cause.** Such a list is stored as an array, and the present array was taken as the base.

**Fix.** The base comes from [the record as the program knew it](stale-array-quietly-brings-back-a-removed-item.md).

**Test.** [`TestASaveIsComparedWithWhatItsCursorHadRead`](../../internal/edge/api/stale_saves_test.go).

**Cost.** None beyond that of reading the past.
