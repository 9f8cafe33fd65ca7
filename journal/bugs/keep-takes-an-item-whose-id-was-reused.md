# To settle a conflict takes an item that once had the same id

**How it showed.** In a review of [the fix for items with the same id](keep-changes-an-item-with-the-same-id.md). Order a's line 1, a bun, went to order b, which had a line 1 of its own. An old app then gave a a new line 1, an egg, and changed its quantity.
A colleague removed the egg unseen, and moved another line to b. `keep("lost")` took the bun back from b and gave it the egg's quantity. The egg did not come back.

**Cause.** The bun's id in b is `1@a`. `findItem` in `js/client/src/view/moved-items.ts` accepts an id of that form without comparing the content, as it does for a plain id. With the comparison of sides item by item switched off, the test passes.

**Fix.** None yet. It was found too late for an attempt.

**Test.** The second test in `lab/bugs/keep-removes-an-item.test.js` is expected to fail.

**Cost.** None.
