# A device said `synced` while it was being sent a download

**How it showed.** A device that had caught up fell so far behind that the server began a download. Its status stayed `synced` throughout.

**Cause.** The status went by CaughtUp, which comes once on a connection.

**Fix.** A device is `syncing` while a followed space has a download under way. The Go client has no such status.

**Test.** "a device is not synced while it is sent a download" in `js/client/test/sync.test.ts`.

**Cost.** None.

**Review.** If the status ignores downloads, the test reads `synced` throughout.
