# A save across an amendment made untouched items ten times too large

**Found by** an independent test of the operator's tools.

**How it showed.** An office form read an array under a wrong lens. After the amendment it renamed one item, and saved the array with its `seen`. Every depth grew tenfold, and `migrate review` did not list the edit. Whole lists and plain fields had the same fault.

**Cause.** The leader worked out what the program had read with the present lenses, so each value that was sent back looked like a change. An amendment moves no cursor, so `seen` does not say which lenses a read used.

**Fix.** If the cursor is older than an amendment, the leader also reads through the replaced lenses, and takes the view that explains more of the save (`model/lens/lower_amended.go`). The review lists a program's edit with such a cursor.

**Test.** "a save of an array that was read before an amendment" and the same for a list, in `lab/bugs/amendments.test.js`. Both failed without the fix.

**Cost.** Such a save is translated once more for each amendment. The first fix [dropped real changes](save-after-an-amendment-is-silently-dropped.md), and was narrowed. A lone figure, a text or a boolean that was sent back was still written, until 0.4 put [the revision in the cursor](../revision-in-cursors.md).
