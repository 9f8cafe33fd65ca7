# An amendment does not repair an item that a late change has brought back

**How it showed.** A wrong lens showed a pipe of 200 mm, which has no key, as 200 cm. Bo removed it, and Ana's late change of its colour brought it back, with a conflict. After the amendment it read 2,000 mm, although nobody had touched its length. That conflict is about the removal, and may have been settled long before.
A review of [a fix for amendments](amend-sends-a-change-to-another-item.md) found it.

**Cause.** The item comes back as Ana's version had shown it, so its converted length counts as a value that she wrote. A former lens is recognised only by the items that are still there.

**Fix.** A server treats an item that comes back like one that moves: it ends the edit with a restatement of what had been written on the other side of the lens (`model/lens/revived.go`). It finds that in the cells which the author had seen.
To know when to look, a record notes when a converted array last lost an item. If those cells no longer show the item, the record gets the note by which `migrate amend` fails and names it. [Such an item is not repaired](amend-misses-an-item-whose-cell-has-gone.md).

**Test.** `model/lens/revived_test.go` has the story, for a change and for a move, and random races of removals and changes, with ids, with a key and with none. Of 1,500, 83 had read otherwise than under a right lens with no note. Now none does.

**Cost.** A write that changes a converted item, and has missed a removal from its array, begins a batch of its own, since it reads its record. A record has one more note for each converted array.
`migrate amend` may name a record whose item is right: about a third of those that it named in the random races.

**Review.** We played 6,000 histories in which old and new apps add, measure, paint, move and remove parts, with the code before and after the fix, and some with the amendment on the way. None that had been right is now wrong, none has a new conflict or rejection, and none is wrong without a note.
Of the 246 that had been wrong, 87 are repaired, and the other 159 have the note of [the case that is still open](amend-misses-an-item-whose-cell-has-gone.md). So that is the commoner one, since any removal by the app that had measured the part leads to it.
`migrate amend` would also name a record in 159 histories that are right, which is half of those that it names. Each that it names has a conflict, and it names none in the 1,500 histories with no race. We did not try restores or moves between spaces.
