# A colleague's change goes to an item that an old app has added, if it then removes the changed one

**How it showed.** In the histories that the random test of `keep` passes over. An order's lines had no key. Ana changed the quantity of a bun. Offline, Bo's old app added an egg and then removed the bun, in two edits.
The egg got Ana's quantity, and there was no conflict. It was enough that the two lines had one value in common.

**Cause.** Two racing writes of one author become one cell. Together these two looked like a correction of the bun's name.

**Fix.** They stay apart if one lengthens the array and the other shortens it, so that one item with no id has gone and another has come (lenses.md, section 8.2). The removal is then a conflict with the change. Go, TypeScript and the reference agree.

In 8,000 random races of backlogs over items that were all alike, 150 had a wrong value with no conflict, and now 62 do. Those are [other faults](late-change-goes-to-a-more-alike-item.md), and two of them used to have a conflict over something else.
Some 130 more that had been wrong with a conflict are now right. Four that had merged now have a conflict, and one of those hides an added item.

**Test.** `TestAChangeSparesThePartThatAnOldAppHasAddedInPlaceOfItsOwn` in `model/lens/removals_test.go`, and "a change does not go to the line that an old app has added …" in `js/client/test/items.test.ts`.

**Cost.** A racing backlog that adds and removes such items in turn keeps a cell for each turn, even if the items have a key. This changes how writes merge, so nodes and devices must upgrade together.

**Review.** Both tests fail with the fix undone. Random backlogs of two or three devices, over items with no key, were played in Go with the fix and without it. In the 7,379 in which no item had two writers, both gave the right array and no conflict.
In some 2,900 others, the fix made about 190 results right and no right one wrong. It gave 3 right ones a conflict and took one from 82, of which the 14 that we read had been needless. One that was wrong with a conflict is now wrong in another way, with a conflict.

The cost shows in a long backlog that adds and removes items in turn, even if they have a key. On an overloaded machine, 1,000 such edits to an array of 20 items took 19 s to sync in place of 12 s, and the next read took 1.7 s in place of 0.2 s.
With 600 edits to 150 items, that was 53 s in place of 28 s, and 11 s in place of 2.5 s. No edit was rejected. A run of 3,000 edits was not finished, so we do not know whether it reaches [the quota](../../docs/reference/limits.md#quotas).
