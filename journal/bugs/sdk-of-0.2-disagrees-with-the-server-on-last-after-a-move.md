# After a move, the SDK of release 0.2 can take another child for the last

**Found by** an independent test of upgrades.

**How it showed.** A job moved in beside another that was born at the same position. A device with the SDK of release 0.2 then showed another value of `jobs.address.last()` than the server.

**Cause.** [The earlier fix](device-and-server-disagree-on-last-after-a-move.md) breaks such ties in the readers, and the server still makes them.

**Fix.** None yet, and none was built. A move would have to give the record another birth. That also gives an entry its place in a list, and tells the resolver which op created the record.

**Test.** `TestAMoveMakesNoTieOfBirths` in `internal/edge/api` is expected to fail. It shows the tie, and does not run the old SDK.

**Cost.** None.
