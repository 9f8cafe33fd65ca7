# After viewing photos, no edit could ever be saved again

**How it showed.** In Chromium the cache of photos took a site past its quota. Every edit then failed, also after a restart.

**Cause.** Over its quota Chromium commits nothing that writes. Eviction deleted the first file's bytes, failed to delete its row,
and stopped there each time.

**Fix.** Eviction goes on to the other files, and deletes the rows afterwards. An edit that finds no room empties the cache and
tries again.

**Test.** "a storage that is far over its quota gives up its cache for an edit" in `js/client/test/files.test.ts`.

**Cost.** None.

**Review.** If eviction stops at the first row that cannot be deleted, the test fails with a full storage.
