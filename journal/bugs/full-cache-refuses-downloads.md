# A cache that filled the quota made photos fail

**How it showed.** Once the cache had filled a quota smaller than `fileCacheBytes`, every other photo failed with `storage`.

**Cause.** Only `files.add` emptied the cache when a part did not fit.

**Fix.** Every write of a file makes room and tries again.

**Test.** "a cache that fills the storage gives way to the next download" in `js/client/test/files.test.ts`.

**Cost.** None.

**Review.** If the write of a file's part makes no room, the test fails with a full storage.
