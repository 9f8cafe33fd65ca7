# An import gave up on a frozen node without trying another

**Found by** an independent test of the back office.

**How it showed.** Given three nodes, it failed after 75 s.

**Cause.** One try took longer than all of the client's patience.

**Fix.** A client with any patience tries each node once before it gives up.

**Test.** `TestANodeThatOutlastsAllPatienceIsPassedOver` in `internal/ops/admin/client_test.go`.

**Cost.** If every node is frozen, a command waits 75 s for each.
