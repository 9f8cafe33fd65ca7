# A device does not always recognise an item that has moved

**How it showed.** In random tests of the fixes to [`keep`](keep-copies-a-moved-item.md) and to [pending changes](pending-change-doubles-a-moved-item.md). An old app changed an item with no key, while a new app changed and moved it. `keep("lost")` then left it in both records.
And an old app with a pending change showed an item twice, when a new app had made it, moved it and then changed it. To delete the new copy would still remove the item altogether.
The search can also find the wrong item. An old app had a pending change to order a's bun, which a colleague removed. The colleague also made a bun in order b, and moved another line there. Until its verdict, the change showed on b's bun.
And an item whose id an app chose is [found only while its content is unchanged](keep-changes-an-item-with-the-same-id.md).

**Cause.** Only the server knows where items have gone. A device looks for an item by its id, and an old app's write has none. The id of an item with no key comes from its content, so the two sides of a conflict may give it different ones.

**Fix.** None yet. We built a search by key or content, which finds the item if one edit is known to have written both arrays. A later write to either replaces that evidence. Without it, a line that was removed would be taken for another order's line with the same key, and the change would show on that.
To ask for the same content too would lose every item that was changed as it moved.
To be sure, a device needs the server's notes of moves, which is a change of protocol.

**Test.** The tests in `lab/bugs/moved-item-is-not-recognised.test.js` are expected to fail.

**Cost.** None.
