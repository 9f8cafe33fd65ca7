# After the database was deleted, the old tab stopped every new tab from syncing

**How it showed.** The new tab showed no records and never sent its edit. The old one said `synced`.

**Cause.** The old tab closed its database and told nobody. It kept the lock, and its reports were believed.

**Fix.** A storage says when it has been lost. The tab then gives up its locks and its channel, and reports the problem in
`details.storage`.

**Test.** "a tab whose database has been deleted lets a new tab sync" in `js/client/test/engines/engines.test.ts`, in Chromium.

**Cost.** None.

**Review.** If the storage does not say that it is lost, the test never ends in Chromium.
