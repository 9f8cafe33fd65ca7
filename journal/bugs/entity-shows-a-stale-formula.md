# An entity that nobody had written to showed a stale formula

**Found by** an independent test of the clients. Release 0.2 has the bug too.

**How it showed.** A customer that only orders implied counted 0 complaints on one device, after `synced()`, while the server and a new device counted 2.

**Cause.** The view notes which records a document has read. An implied entity was read without those notes.

**Fix.** Every document, implied ones included, is read through `SpaceView.sourceFor`.

**Test.** `js/client/test/reshaped-reads.test.ts` has the story, and fails without the fix.

**Cost.** None.
