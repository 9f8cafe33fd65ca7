# To settle a conflict takes an item that once had the same id

**How it showed.** In a review of [the fix for items with the same id](keep-changes-an-item-with-the-same-id.md). Order a's line 1, a bun, went to order b, which had a line 1 of its own. An old app then gave a a new line 1, an egg, and changed its quantity.
A colleague removed the egg unseen, and moved another line to b. `keep("lost")` took the bun back from b and gave it the egg's quantity. The egg did not come back.

**Cause.** The bun's id in b is `1@a`. `findItem` in `js/client/src/view/moved-items.ts` accepts an id of that form without comparing the content, as it does for a plain id. With the comparison of sides item by item switched off, the test passes.

**Fix.** Each write to an array leaves a note of the items that it has added or removed, and the search now reads those. An item that was in another record before the conflict is never taken, whatever its id.
One that has come since is taken if a new app made its id, if it equals a side of the conflict, or if the edit that brought it also wrote the conflict's record and it is much like a side. Otherwise `keep` throws `invalid`, and leaves the conflict.
It does the same if the item that has the id in the conflict's own record may be a successor. The same fault showed with a key that had been used again, and is fixed with it.
And `keep("won")` on a move removed the item altogether if that had since been moved back. It now throws.

**Test.** In `js/client/test/items.test.ts`, the tests that end with "had its number before" and "had its key before", and the two that expect `keep` to throw. The random test is `js/client/test/keeping.test.ts`.

**Cost.** `keep` refuses some conflicts that it used to settle rightly, such as one whose item an old app made, and which has since been moved twice and changed. In the random test, whose histories are made to be hard,
it refuses about 1 in 70, and 1 in 20 where old apps use ids again. The app can then change the item itself, and dismiss the conflict.

**Review.** In [the runs with three versions](keep-removes-an-item-with-no-key.md), `keep` never took another item. It refused about 1 in 80 conflicts over items with a key, and 1 in 30 over others. Most of those items had been changed or moved again.
But it also refuses to keep a removal whose edit had moved another item into the record, and some conflicts whose item has no key and has taken another id in a later merge.
