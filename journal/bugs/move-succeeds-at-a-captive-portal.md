# A move reported success when a captive portal answered it

**Found by** an independent test of devices.

**How it showed.** A device asked for a move just as it joined a guest network. `move()` resolved and `Space.Move` returned nil, and the job stayed in its old space.

**Cause.** Both clients took any 200 for the node's answer, and any other status below 500 for its refusal.

**Fix.** An answer counts only if it has the form of a node's: the new space with a cursor, or a problem with a code. After any other, the device syncs, which waits out a portal, and asks again. To ask for ever would hang behind a proxy that carries only the WebSocket, so the fifth such answer fails the move. The SDK's time limit now covers the answer's body too.

**Test.** [portals.test.ts](../../js/client/test/portals.test.ts) and [portal_test.go](../../client/portal_test.go).

**Cost.** A proxy's own refusal takes a few seconds longer to report.
