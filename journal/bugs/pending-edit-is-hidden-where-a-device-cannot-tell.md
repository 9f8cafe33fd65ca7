# After a restore, a device hides a pending edit if the record that will take it has moved

**How it showed.** With a scripted server, as the rest of [another bug](edit-to-a-remade-record-is-hidden.md). A restore has lost a job, another writer's create has made it again, and that job has since moved.
Ana's pending edit to the lost job is hidden. The server applies it, and it is listed as pending until it shows.

**Cause.** A device shows an op only on a record that it knows to be the op's.

**Fix.** None yet. The fix for the other bug gives a record a position, which moves with it. But that is a position in the space where it was made again, and a record that has moved does not say which that was.
To go by it all the same would show the edit on a namesake that was made again in another space. The record would have to name its first space too.
By reading, an edit is also hidden if the other create had made a record of its own, in another history than the edit's. That takes two restores.

**Test.** "the edits to a lost job show on one that takes them, although it has moved" in `js/client/test/restores.test.ts` is expected to fail.

**Cost.** None.
