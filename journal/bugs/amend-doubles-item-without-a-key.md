# An amendment can double an item that has no key

**How it showed.** One version converted millimetres with a wrong divisor, and the next extracted the array with no key. Two tablets measured one part at once. After the amendment the job had that part twice, once with each length. A random test of [moved items](amend-misses-a-moved-item.md) found it.

**Cause.** The item's id is a hash of its converted content, so the amendment changes it. A contested cell names the item by the id that its author saw, and so seems to change one that has been removed.

**Fix.** When converted items are merged, one whose guessed id the author never saw takes the id of one that seems to have gone, if it keeps more than half of that one's values. At first the amended field counted as changed, so an item of which unseen writes had changed more was still doubled.
The items that are left are now aligned once more without the converted fields, and those count as kept. So an amendment cannot make an item less like its former self. The specification, Go, TypeScript and the reference agree.

Merely to leave those fields out still doubled 7 of 2,000 random races, and none is doubled now. To give every item the id of its likeliest pair was given up, because it would send a change to any item that shared one value with a removed one.

**Test.** The two stories of writes that "have raced" in `spec/vectors/lenses/items.yaml`. `TestAnAmendmentKeepsTheIdentityOfAMuchChangedItemThatHasNoKey` and the random races of `TestAnAmendmentNeverDoublesAnItemThatHasNoKey` are in `model/lens/restate_test.go`.

**Cost.** In such an array, if an old app removes an item and later adds one much like it, an unseen change to the first goes to the second. That was already so until a new app had written the array. Items that differ in their converted fields now count as more alike. A change that follows an item by its likeness is a conflict, so an amendment can still make one appear.

**Review.** This was of the first part of the fix. We had an old app replace a part with a similar one, in one write and in two, before and after a new app had written the array, and then sent a late change or removal of the first.
The cost above was silent in one case that had been a conflict. [It is a conflict again](late-change-goes-to-a-similar-item.md).

A second review was of the alignment without the converted fields. We played 1,500 random races on three items that differ only in such a field, in Go. An amendment changed the number of items in 27 without it, and in one with it.
In 101 others [a change went to another item](amend-sends-a-change-to-another-item.md), as it did in 91 before. That has a fix of its own.
