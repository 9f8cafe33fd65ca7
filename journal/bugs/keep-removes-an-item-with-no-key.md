# To keep an old app's change to an item with no key removes the item

**How it showed.** In a review of [the fix that caused it](keep-removes-a-colleagues-item.md). An order's lines have no key. An old app set the bun's quantity to 2, and a new app set it to 3 unseen. `keep("lost")` then removed the bun. Nothing had moved.

**Cause.** `keepingItems` in `js/client/src/lens/keep.ts` compares the sides by the ids of their rows, and the old app's side has none of its own. Its changed bun is not matched with the winner's, so that side seems to have removed it. With `keepingItems` switched off, the test passes.
Over HTTP, the lost side's `set` lacks the bun too.

**Fix.** None yet. It was found too late for an attempt.

**Test.** The first test in `lab/bugs/keep-removes-an-item.test.js` is expected to fail.

**Cost.** None.
