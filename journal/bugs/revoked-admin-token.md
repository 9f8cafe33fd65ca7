# A revoked admin token could order an unsafe recovery

**How it showed.** A node was down during the revocation, and came back without a quorum. It took the revoked token for an admin's.

**Cause.** A node that could not read the revocations accepted every admin token after 2 s.

**Fix.** It accepts only an admin token that was issued after it started. The refusal says so.

**Test.** `TestANodeThatHasNotReadTheRevocationsServesOnlyAdminsWithNewTokens` in `internal/edge/revocation/revocation_test.go`.

**Cost.** To work on such a node, an operator must make a new token.

**Review.** The test fails if every admin token is excepted. Nothing else was tried.
