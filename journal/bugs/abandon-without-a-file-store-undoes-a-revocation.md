# With no file store, a revoked token works again after `cluster abandon`

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** The only node was recovered on a disk from before the revocation, and accepted the token.

**Cause.** By reasoning, no copy of the revocation survives, and the recovery does not revoke all tokens.

**Fix.** There is none yet.

**Test.** It is in [known_test.go](../../internal/ops/backup/known_test.go), and is expected to fail.

**Cost.** None so far.
