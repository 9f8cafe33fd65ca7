# A node said that it was ready while it served nobody

**Found by** an independent test of the operator's tools.

**How it showed.** The directory had no quorum, and another node restarted. It passed `/readyz`, and refused every user, even for spaces that its neighbours served.

**Cause.** A node judges no token until it has read the revocations from the directory. Its readiness did not count that.

**Fix.** `/readyz` fails until it has.

**Test.** `TestANodeIsNotReadyUntilItKnowsWhichTokensAreRevoked` in [unproven_test.go](../../internal/ops/backup/unproven_test.go).

**Cost.** An admin who must bring the directory back may have to reach a node past the load balancer.
