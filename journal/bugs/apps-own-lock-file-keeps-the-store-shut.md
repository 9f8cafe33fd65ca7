# An app's own lock file kept its store from opening

**Found by** an independent test of the fixes to the clients.

**How it showed.** An app kept its process id in `FILE.lock`, and `open` failed with "file is not a database".

**Cause.** The SDK had begun to use that common name for the lock that guards a repair.

**Fix.** Its lock is `FILE-repair-lock`. No release used the other name.

**Test.** [side-files.test.ts](../../js/client/test/storage/side-files.test.ts).

**Cost.** None.
