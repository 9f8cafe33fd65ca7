# A restored cluster served an erased field for some seconds

**Found by** an independent test of the operator's tools.

**How it showed.** After `restore --at` a time before a field's erasure, a reader got the field's value from the log.

**Cause.** The erasure came with the catalog, and nothing waited for the spaces to have their turn.

**Fix.** The last step of a restore takes every space through what is due there, before it lets anybody in.

**Test.** `TestErasureReachesAFollower` in [follow_erasure_test.go](../../internal/ops/backup/follow_erasure_test.go).

**Cost.** Such a restore takes as much longer as the erasure does. If the command gives up waiting, it is run again.
