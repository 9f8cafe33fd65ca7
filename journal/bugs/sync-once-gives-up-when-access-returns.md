# `syncOnce` gave up early when a token allowed rejected edits again

**Found by** an independent test of users and tokens.

**How it showed.** With 300 edits that had been `forbidden`, it returned after 0.4 s of its 40, with all of them pending.

**Cause.** It waited for the edits up to the queue's last key at the call. Retries got later keys.

**Fix.** That bound moves up to each retry, for `synced` too. `done` is also false while any edit waits for access, whatever the status is. The Go client's `Sync` already began again after a retry.

**Test.** [access.test.ts](../../js/client/test/access.test.ts).

**Cost.** None.
