# An amendment can double an item that has no key

**How it showed.** One version converted millimetres with a wrong divisor, and the next extracted the array with no key. Two tablets measured one part at once. After the amendment the job had that part twice, once with each length. A random test of [moved items](amend-misses-a-moved-item.md) found it.

**Cause.** The item's id is a hash of its converted content, so the amendment changes it. A contested cell names the item by the id that its author saw, and so seems to change one that has been removed.

**Fix.** None yet.

**Test.** `TestAnAmendmentKeepsTheIdentityOfAnItemThatHasNoKey` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
