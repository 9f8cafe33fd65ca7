# The last edit of a closing tab was neither shown nor sent by the others

**Found by** an independent test of devices.

**How it showed.** A tab saved its form on `pagehide`. The edit was in IndexedDB, and the other tab said `synced` without sending it.

**Cause.** A tab tells of a commit once that has completed, which a closing tab never sees.

**Fix.** A tab reads the storage's revision when another has gone, and [before any sync](sync-once-says-done-with-an-unsent-edit.md).

**Test.** [processes.test.ts](../../js/client/test/processes.test.ts).

**Cost.** None.
