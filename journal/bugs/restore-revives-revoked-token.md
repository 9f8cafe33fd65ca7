# A restore brought a revoked token back

**How it showed.** A stolen tablet's token was revoked before a backup. After the restore it could read and write again.

**Cause.** Revocations are in the cluster's directory, of which a backup took only the catalog.

**Fix.** The manifest has the revocations, and the restored cluster takes them in before it serves.

**Test.** `TestARevocationOutlivesARestore` in `internal/edge/api/revoke_test.go`.

**Cost.** A restore with revocations takes 2 s longer, so that every node has read them.

**Review.** The test fails if the restored cluster takes in no revocation. Nothing else was tried.
