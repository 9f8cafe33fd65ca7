# Erased values stayed in a device's SQLite file

**How it showed.** After an erasure and a sync, most of eight files still had the value, though no row did.

**Cause.** SQLite leaves old bytes in the gap of a page that it rearranges, and `secure_delete` does not clear them.

**Fix.** An erasure is followed by `VACUUM`. Its commit also records that one is owed, so a kill or a full disk only puts it off
to the next launch.

**Test.** "no erased value stays in the gaps of SQLite's pages" in `js/client/test/erasure.test.ts`, and "a VACUUM that has failed
is made up for at the next launch" in `js/client/test/storage/adapters.test.ts`.

**Cost.** Each erasure rewrites the device's file, cached photos included, and needs free disk of that size meanwhile. A
synchronous driver blocks for that long.

Most erasures [no longer need that](../erasing-without-vacuum.md).

**Review.** Without `VACUUM` the first test finds the erased value, and without the one at launch the second fails.
