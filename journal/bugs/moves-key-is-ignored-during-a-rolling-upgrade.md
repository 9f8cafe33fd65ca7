# A move's key is ignored during a rolling upgrade

**Found by** an independent test of the core.

**How it showed.** With one node of three on release 0.2, a new node accepted moves with keys. The jobs were sent back, and a repeat moved 5 of 20 again.

**Cause.** A leader of that release ignores the key, and no gate held keys back.

**Fix.** Until every node is upgraded, a move with a key is refused, as release 0.2 refuses it.

**Test.** `internal/edge/api/move_key_test.go`.

**Cost.** Meanwhile both clients move without a key, as they did in that release.
