# With no file store, a revoked token worked again after `cluster abandon`

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** The only node was recovered on a disk from before the revocation, and accepted the token.

**Cause.** No copy of the revocation survived, since a single node's store is in its data directory.

**Fix.** Such a recovery revokes every token but the operator's, as a restore does, unless it is given `--keep-tokens`.

**Test.** `TestAnOldDiskUndoesNoRevocationWithoutAFileStore` in [unproven_test.go](../../internal/ops/backup/unproven_test.go).

**Cost.** Everybody must sign in again after such a recovery.
