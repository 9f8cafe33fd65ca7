# An amendment does not repair an item that has come back, if its removal had dropped its cell

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In the random races for [the fix that restates such items](amend-misses-an-item-that-came-back.md). A wrong lens shows a pipe of 200 mm as 200 cm. Bo removes it, and Ana's late change brings it back. After the amendment it reads 2,000 mm.
It takes a removal that empties the array, or one by the version that had measured the pipe, whose write replaces that version's cell. `migrate amend` fails, and names the record.
If Ana's change was made under the wrong lens and arrives after the amendment, the record gets the same note, which `migrate impact` lists, and the removal is a conflict.

**Cause.** Nothing in the record says any longer which side had entered the length.

**Fix.** None yet. That fix looks for the item in the cells that are left, and does not find it. No fold can do better: a pipe of 200 mm that an old app had entered, and one of 200 cm that a new app had, leave the same cells once their array has been emptied, and need different answers.
To keep the cells of removed items would make an array grow for ever. The log has them for a while, but each replica trims that by itself, so a logged edit must not depend on it.

**Test.** `TestAnAmendmentRepairsAnItemThatCameBackToAnEmptiedArray` in `model/lens/known_test.go` is expected to fail. It does demand the note.

**Cost.** None.
