# A move on top of two rejected ones doubled an item

**How it showed.** Jobs a and b each had a part `p`. A device moved the second to job e and the first to job c, and both moves were rejected. It then moved the second to job c. The first ended in jobs a and c, with no conflict.
A review of [the third move](third-move-doubles-item.md) found it, in one of 4,000 random histories.

**Cause.** The rejected move had renamed the second part `p@b`, on its device alone. The server found it in job b as `p`, and put it into job c under that id. The write's value also had the first part, as `p`.
An array with one id twice cannot merge, so it was stored whole, with the item that only a rejected edit had put there.

A random test of two such parts then found two more causes, each of which sent an edit to the wrong part. The search for an item stopped at the first record that had its id, although a namesake had taken its place there.
And a move out of a record that the item had never reached left a departure there, which was later taken for the namesake's.

**Fix.** An item keeps the id by which its mover knows it, if only a rejected move had renamed it, or if its own id is taken in the write. The departure has that id.
The search goes on past a namesake if a departure is surely of its own item: a real move that came later, or an earlier rejected move of the same author. A record that the item never reached gets no departure.

We played 20,000 random histories of two devices and two parts with one id, with a third of the edits rejected. Before, 40 ended wrongly with no conflict. Now 5 do, which are [still open](namesakes-are-confused.md).
Those that end otherwise than by their last edits, but list a conflict, fell from 429 to 171. We did not examine them.

**Test.** `TestAnEditOnTopOfRejectedMovesReachesItsOwnItemAndNoNamesake` in `model/lens/relocate_test.go`.

**Cost.** An item may keep a suffix that a rejected move gave it.

**Review.** Its test fails if an item does not keep its mover's id. We played 30,000 random histories from another generator, with three to six edits. In 41 an edit went wrong in silence. None that we examined was of the three causes above.
[Nearly all such are now fixed](namesakes-are-confused.md). Some histories that list a conflict end wrongly too, and that entry has what is left of those.
