# An upgraded app could not open a full storage

**How it showed.** Every launch failed with "database or disk is full", although 8 MiB of the storage was cache.

**Cause.** `open` had to store the new version's bundle, and only an open database made room.

**Fix.** `open` makes room too. If the bundle still does not fit, it opens without, and the bundle is stored with the first edit.

**Test.** "an upgraded app opens a storage that has no room, and sends its edits" in `js/client/test/storage/damage.test.ts`.

**Cost.** None.

**Review.** If `open` insists on storing the bundle, the test fails with a full storage.
