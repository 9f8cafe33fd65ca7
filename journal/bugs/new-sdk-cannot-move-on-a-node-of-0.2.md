# A new client cannot move a record on a node of 0.2

**Found by** an independent test of the fixes to the clients.

**How it showed.** Every move of either client was refused with `there is no parameter "key"`.

**Cause.** The clients had begun to send a key with each move, and release 0.2 refuses a parameter that it does not know.

**Fix.** After that refusal, a client asks the same node again without the key.

**Test.** `js/client/test/portals.test.ts` and `client/portal_test.go`.

**Cost.** A move at a node of 0.2 takes two requests. A repeat there can still undo a later move back, as in that release.

**Since 0.4** the second request, its tests and the gate on keys are gone, since no node of 0.2 runs beside that release.
