# A device does not always recognise an item that has moved

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In random tests of the fixes to [`keep`](keep-copies-a-moved-item.md) and to [pending changes](pending-change-doubles-a-moved-item.md). An old app changed an item with no key, while a new app changed and moved it. `keep("lost")` then left it in both records.
And an old app with a pending change showed an item twice, when a new app had made it, moved it and then changed it. To delete the new copy would still remove the item altogether.
The search can also find the wrong item. An old app had a pending change to order a's bun, which a colleague removed. The colleague also made a bun in order b, and moved another line there. Until its verdict, the change showed on b's bun.
And an item whose id an app chose is [found only while its content is unchanged](keep-changes-an-item-with-the-same-id.md).

**Cause.** Only the server knows where items have gone. A device looks for an item by its id, and an old app's write has none. The id of an item with no key comes from its content, so the two sides of a conflict may give it different ones.

**Fix.** None yet for two cases, which are below. The four above are fixed, in the SDK and in the Go client. The search now goes by [the notes that each write to an array leaves](keep-takes-an-item-whose-id-was-reused.md), which outlast later writes.
They tell when an item came to its record, and whether that edit also took something from the other. An item with no key is also known by the id that its mover saw.
A waiting change to such an item was taken for its removal if the item had moved, which is fixed too.

Two cases are left. If an item is removed after a conflict, an old app adds a like one with its key, and that is moved, `keep` changes the newcomer. Each of these writes ends the note of the last, so the device holds just what it would after a change and a move.
To refuse whenever a moved item differs from both sides would refuse that ordinary history too.
And an old app's waiting change shows an item twice if that has no key, has been changed as well as moved, and its record has gained or lost another item meanwhile. Likewise if an app chose its id, and it has changed too much or an old app has since written either record.
A guess could then show the change on another item. To be sure in either case, a device needs the server's notes of moves, which is a change of protocol.

**Test.** In `js/client/test/items.test.ts`, the tests that start with "an old app", and the random `js/client/test/keeping.test.ts`. In Go, `TestAnOldAppShowsAPendingChangeOnItsOwnItem`.
The tests in `lab/bugs/moved-item-is-not-recognised.test.js` show the two cases that are left, and are expected to fail.

**Cost.** The search reads each record that has been written since twice, with ids and without.
