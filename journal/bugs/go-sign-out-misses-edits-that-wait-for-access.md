# Go's sign-out did not count the edits that wait for access

**Found by** an independent test of the native libraries, by a model.

**How it showed.** Three `forbidden` edits were only on the tablet. `SyncOnce` said that it was done, and `SignOut` counted none.

**Cause.** Both counted only the queue and the uploads.

**Fix.** They also count the edits that a better token would send again, as the SDK does.

**Test.** `TestEditsThatWaitForAccessAreUnsent` in `client`.

**Cost.** Nothing.
