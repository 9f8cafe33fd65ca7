# An old app's late change to a removed item goes to a similar one, and nobody is told

**How it showed.** A version converted the items of an array and extracted it with no key. A new app removed a part, and created another that differed in one field of five. An old app's unseen change to the first was made to the second, with no conflict.
A review of [the same fault in a new app's change](late-change-goes-to-a-similar-item.md) found it.

**Cause.** An old app's write has no ids. The lens gives each item of its base the id of the present item with which it shares most, so a replaced item looks just like a corrected one.

**Fix.** None yet where the cells have no trace of the removed item, and a fix for the story above. If a new app's removal has kept its base, the late write is tried once more with the removed items put back.
If it then changes one of them, it is a conflict with the removal, which has both sides. The change still goes to the similar item. Go, TypeScript and the reference agree.

We played 72 stories. The 30 in which a new app had removed the item now have a conflict, and the 30 ordinary merges still have none. The 12 in which an old app had removed it are still silent.
So is a removal that has kept no base. One does so only if it was pending on top of another edit, or if a lens converts the items and an old app has written the array. Even then, the base lacks an item that a new app had created since.
Those cells are just what a correction of the item leaves, so no rule that reads only cells can tell the two apart. To call every such pair a doubt would make a conflict of each ordinary merge of two changes to one item.
What is left to try is a note of each removal at the server, beside those of moves. A `key` avoids the bug.

**Test.** "an old app's late change to an item that has no key, and one much like it" in `spec/vectors/lenses/items.yaml`. What is left is in `TestAnOldAppsLateChangeToARemovedItemSparesASimilarOne` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** To read an old app's conflict with such a removal takes three more writes through the lenses. A change to an item that a colleague has changed may be a conflict, if it was more like one that the colleague has removed.

**Review.** The first vector fails with the Go fix undone, and both pass in TypeScript. We played 128 more stories in Go, with and without a conversion, in which the new app's edits kept their bases.
The old app changed the item once or twice, cleared a field or removed it. Around the removal, the similar item was created before or after, changed or replaced, and either app added a third. Each story in which a change reached the similar item had a conflict.
A change to an item that had been moved, not removed, followed it. We found nothing new.
