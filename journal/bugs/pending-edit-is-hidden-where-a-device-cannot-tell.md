# After a restore, a device hides a pending edit if the record that will take it has moved

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** With a scripted server, as the rest of [another bug](edit-to-a-remade-record-is-hidden.md). A restore has lost a job, another writer's create has made it again, and that job has since moved.
Ana's pending edit to the lost job is hidden. The server applies it, and it is listed as pending until it shows.

**Cause.** A device shows an op only on a record that it knows to be the op's.

**Fix.** None yet. The fix for the other bug gives a record a position, which moves with it. But that is a position in the space where it was made again, and a record that has moved does not say which that was.
To go by it all the same would show the edit on a namesake that was made again in another space.

So we had the move add the tag of the first space to that position, and had both clients show an edit of that space on the record wherever it arrives. Twelve stories with real devices passed, with one move or two, a return, and a namesake from another space.
The next one broke it. Bo's create makes the job again, and his job moves away. Cy then sends the lost job's own create again, so the first space has that job once more, and gives it Ana's edit. Her device showed the edit on both jobs.
Only the first space learns that the mark no longer holds. A record that has left cannot be told so in the same step, and a device need not follow that space. To show an edit on the wrong record is worse than to hide it, so the change was not kept.

By reading, an edit is also hidden if the other create had made a record of its own, in another history than the edit's. That takes two restores.

**Test.** "the edits to a lost job show on one that takes them, although it has moved" in `js/client/test/restores.test.ts` is expected to fail.

**Cost.** None.
