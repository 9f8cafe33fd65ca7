# A move did not use the app's own `fetch`

**Found by** an independent test of devices.

**How it showed.** Behind a gateway that wanted a header, edits synced and `move` failed as `refused`, with no message.

**Cause.** `askToMove` called the platform's `fetch`.

**Fix.** It calls the one in the options, if there is one. The Go client already used its `Dial` and `TLS`.

**Test.** [portals.test.ts](../../js/client/test/portals.test.ts).

**Cost.** None.
