# An erased record stayed on a tablet that had stopped following its space

**How it showed.** An app was launched without a space that it had followed before. A record that was then erased there could still be read on the tablet, and stayed in its file, however often it synced.

**Cause.** Only a space's feed tells of erasures. The device asked about its rejected edits and conflicts, and not about its copies.

**Fix.** After each barrier the SDK asks where each such space had its last erasure. If that is past its copy, it follows the space until it has got there. It can do so only for a user who may read the space. The Go client follows every space that it keeps.

**Test.** "a device forgets what is erased in a space that it keeps and does not follow" in `js/client/test/erasure.test.ts`.

**Cost.** An optional field in Erased. One small question for each such space after each barrier, in the background, and a catch-up after each erasure there.

**Review.** Against a real node, a device kept three such spaces, each with an erasure. We tried an app that follows no space at all, a copy so far behind that it needs a download, a record with a child, and an erased field. Each time the values left its SQLite file and its journal. Nothing was found.
