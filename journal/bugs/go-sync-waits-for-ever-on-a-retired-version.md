# Go's `Sync` waited for ever on a retired version

**Found by** an independent test of the core under load.

**How it showed.** Once the app's version had been retired, `Sync` returned only when its context ended. The SDK's `synced()` fails at once.

**Cause.** Nothing that `Sync` waits for looked at the status.

**Fix.** `Sync`, and a move that waits for it, fail with `ErrUpgradeRequired`. The edits stay queued for the upgraded app.

**Test.** `retiredUntilUpgraded` in `client/client_test.go`.

**Cost.** One goroutine for each call that is waiting.
