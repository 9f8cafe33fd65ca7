# A node with another cluster's file store confirmed what it had not noted

**Found by** reading the code, and then by an independent test of the operator's tools.

**How it showed.** One node of three had another cluster's `--files`. It confirmed a revocation and an erasure, and a restore undid both while it said that they stayed.

**Cause.** The node skipped its note in silence if the store was foreign, or if no other node had seen it.

**Fix.** The command fails, and says that it must be repeated.

**Test.** [owner_test.go](../../internal/edge/files/owner_test.go).

**Cost.** Revocations and erasures end in an error until the store is put right.
