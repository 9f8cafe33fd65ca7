# A tab that stopped in the middle of a commit blocked the others for a minute

**How it showed.** In Chromium, a `confirm()` just after a write kept other tabs from saving or opening, until the browser ended
the transaction.

**Cause.** A commit read the revision, and needed the page's script again before it wrote.

**Fix.** A commit makes all its requests at once, and calls `commit()`. It checks the revision by adding a key that only the first
commit from that revision can add. Firefox goes on to commit even if that fails, so `open` tests the browser, and there `commit()`
is not called. In Firefox, or while it is loading the rows, a stopped tab can still hold up the others.

**Test.** "a tab that stops in the middle of a commit holds up no other" in `js/client/test/engines/engines.test.ts`, in Chromium,
and `checkCommits` in `js/client/test/engines/program.ts`, which `make test-browsers` runs in Firefox and WebKit too.

**Cost.** Format: IndexedDB keeps one more key for every 256 commits. An older SDK adds no such keys, so it must not share a store
with this one while both are open.

**Review.** The guards do not stop a tab with the older SDK, which adds none. See [older-sdk-wipes-newer-store](older-sdk-wipes-newer-store.md).
