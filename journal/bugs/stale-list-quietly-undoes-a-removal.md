# A stale save over HTTP brought back a tag that a colleague had removed

**Found by** an independent test of the HTTP API.

**How it showed.** The office read the tags gas and safe, and a technician removed the second. The office saved the job with its `seen`, and the tag was back, with no conflict.

**Cause.** The entries that the program had seen were taken from the present list, which lacks those removed since.

**Fix.** They are taken from [the record as the program knew it](stale-array-quietly-brings-back-a-removed-item.md). With no cursor, a value that equals an entry which a colleague has removed restores that entry, and that is a conflict.

**Test.** [`TestASaveIsComparedWithWhatItsCursorHadRead`](../../internal/edge/api/stale_saves_test.go).

**Cost.** None beyond that of reading the past.
