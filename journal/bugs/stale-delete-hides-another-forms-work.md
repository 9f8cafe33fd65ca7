# A stale delete silently hid a note from another form of the same program

**Found by** an independent test of the HTTP API.

**How it showed.** Two clerks shared a writer's name. One saved a note, and the other deleted the job with an older `base` and `seen`. There was no conflict.

**Cause.** A delete's base was ignored if it had a cursor, and a delete counted all of its writer's work as seen.

**Fix.** Each field that differs from the base gets an exception with the edit's cursor. Where such an exception applies, a program's own work is judged as anybody's is.

**Test.** [`TestStaleSavesOfListsAndRecords`](../../internal/edge/api/stale_saves_test.go).

**Cost.** None.
