# One flipped bit on one disk locked a user out of the whole cluster

**Found by** an independent test of the operator's tools.

**How it showed.** A node's copy of the revocations came to say that Ana's tokens were revoked until 2090. Every node refused her new tokens, even once that disk had been replaced.

**Cause.** A node gives its copy back to the directory, in case a recovery has lost some of it. The copy had no checksum.

**Fix.** The copy has one, and so has that of the orders to set edits aside. A damaged copy is fetched again.

**Test.** [copy_test.go](../../internal/edge/revocation/copy_test.go).

**Cost.** None.
