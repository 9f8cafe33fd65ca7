# To keep an old app's change to an item with no key removes the item

**How it showed.** In a review of [the fix that caused it](keep-removes-a-colleagues-item.md). An order's lines have no key. An old app set the bun's quantity to 2, and a new app set it to 3 unseen. `keep("lost")` then removed the bun. Nothing had moved.

**Cause.** `keepingItems` in `js/client/src/lens/keep.ts` compares the sides by the ids of their rows, and the old app's side has none of its own. Its changed bun is not matched with the winner's, so that side seems to have removed it. With `keepingItems` switched off, the test passes.
Over HTTP, the lost side's `set` lacks the bun too.
Until a newer app writes, the id of such an item comes from its content, so the array that both sides were read over had the bun twice.

**Fix.** The sides now get the ids that they had in the merge, in Go and in TypeScript (lenses.md, section 7.1). The array that they are read over has each item once, and a value takes its ids from its own base.
A random test then found a second way in which `keep` changed the wrong item. The server follows an old app's change to a removed or moved item by a write with no base, and every difference from a stale loser counted as fought over. Such a write now has the array that it replaced as its base, in its conflicts.
If the merge has paired two items that are mostly unlike, or the item may be in its array under another id, `keep` throws `invalid` and leaves the conflict.

**Test.** In `js/client/test/items.test.ts`, the tests with "no key" in their names. `js/client/test/keeping.test.ts` compares `keep` with a model in random histories, and each side's `set` with the server's.

**Cost.** A conflict with such a write holds the one item that the write removed or changed. If that is more than 256 bytes larger than the rest of the array, it is left out and the sides are compared as before.
With the other fixes to `keep`, the limit on the size of the SDK's core rises to 144,000 bytes.

**Review.** We ran the random test with a third version that converts the items before or after the extraction, or adds a hidden field, for 1,800 histories in all. [Three faults](keep-removes-a-converted-item.md) were found and fixed, one of which removed the item.
In 150 more the side was kept over HTTP, which [can copy an item](side-of-an-item-is-kept-by-hand.md). Of the histories that the test passes over, most have a conflict, but [some were wrong in silence](change-goes-to-an-item-added-in-the-same-backlog.md).
Identical items and records that move between spaces were not tried.
