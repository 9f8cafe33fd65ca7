# An amendment can double an item that has no key

**How it showed.** One version converted millimetres with a wrong divisor, and the next extracted the array with no key. Two tablets measured one part at once. After the amendment the job had that part twice, once with each length. A random test of [moved items](amend-misses-a-moved-item.md) found it.

**Cause.** The item's id is a hash of its converted content, so the amendment changes it. A contested cell names the item by the id that its author saw, and so seems to change one that has been removed.

**Fix.** None yet for an item that has changed much, and a fix for any other. When converted items are merged, one whose guessed id the author never saw takes the id of one that seems to have gone, if it keeps more than half of that one's values.
Of 300 random histories of items with five fields, 56 had read wrongly after the amendment, and none now does. But the amended field counts as changed. If unseen writes have changed more, so that only half is left, the item is still doubled.
To give every item the id of its likeliest pair was tried too, and passed those histories. It was given up because it would send a change to any item that shared one value with a removed one, even with no amendment.
What is left is not silent. The item comes back as any does that was changed and removed, so the amendment makes a conflict appear. On a real node the server and both devices showed it, and so it was in each of the 5 of 1,500 further random races that read wrongly.

**Test.** "writes to converted items have raced" in `spec/vectors/lenses/items.yaml`, and the random histories in `model/lens/restate_test.go`. `TestAnAmendmentKeepsTheIdentityOfAMuchChangedItemThatHasNoKey` in `model/lens/known_test.go` is expected to fail.

**Cost.** In such an array, if an old app removes an item and later adds one much like it, an unseen change to the first goes to the second. That was already so until a new app had written the array.

**Review.** We had an old app replace a part with a similar one, in one write and in two, before and after a new app had written the array, and then sent a late change or removal of the first.
The cost above was silent in one case that had been a conflict. [It is a conflict again](late-change-goes-to-a-similar-item.md).
