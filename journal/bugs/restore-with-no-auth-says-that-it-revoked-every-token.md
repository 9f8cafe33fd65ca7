# A restore on a node with no auth said that it had revoked every token

**Found by** an independent test of the operator's tools.

**How it showed.** The node was then started with its key, and a token that had been revoked after the backup worked.

**Cause.** The node revoked nothing unless the caller had a token to spare.

**Fix.** It revokes them in any case.

**Test.** `TestARestoreWithNoAuthRevokesTheTokensThatItSaysItDoes` in `internal/ops/backup/sources_test.go`, which failed without the fix.

**Cost.** None.
