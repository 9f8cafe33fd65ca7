# A node with no auth said that it was ready while it served nobody

**Found by** an independent test of the operator's tools.

**How it showed.** The directory had no quorum, and another node restarted with `--no-auth`. It passed `/readyz`, and refused every request.

**Cause.** A node serves nobody until the directory has confirmed its catalog, and said that no restore is under way. [The earlier fix](ready-node-serves-nobody-while-the-directory-is-down.md) counted only the revocations, which a node with no auth does not need.

**Fix.** A node asks the directory as it starts, and no longer at its first request. `/readyz` fails until it has the answer.

**Test.** `TestANodeWithNoAuthIsNotReadyUntilItHasReadTheDirectory` in [unproven_test.go](../../internal/ops/backup/unproven_test.go).

**Cost.** A node may be ready up to 100 ms later.
