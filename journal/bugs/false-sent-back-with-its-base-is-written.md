# A `false` that a program sent back with its base replaced a newer status

**Found by** an independent test of the HTTP API.

**How it showed.** Version 2 had turned `done` into a status, which was blocked. A version 1 program saved `done: false` with that same base, and the status became open.

**Cause.** An op that sets only zeros was taken to ask for them, whether or not it had a base.

**Fix.** A program's value that equals its base is never written, as the guide says.

**Test.** [`TestStaleSavesOfListsAndRecords`](../../internal/edge/api/stale_saves_test.go).

**Cost.** None.
