# An old app's late change to a removed item goes to a similar one, and nobody is told

**How it showed.** A version converted the items of an array and extracted it with no key. A new app removed a part, and created another that differed in one field of five. An old app's unseen change to the first was made to the second, with no conflict.
A review of [the same fault in a new app's change](late-change-goes-to-a-similar-item.md) found it.

**Cause.** An old app's write has no ids. The lens gives each item of its base the id of the present item with which it shares most, so a replaced item looks just like a corrected one.

**Fix.** No rule that reads only cells can tell the two apart, so the server keeps a tally of each write that adds or removes items with no key (`model/lens/removals.go`). It is in the record's row of departures, holds only counts, and moves with the record. A write with no base leaves its length, from which a removal follows.

If more items have been removed unseen than a late write's base has lost, one that the lens would pair has been replaced. If the counts say which, the changed item comes back beside the similar one, as any item does that is changed and removed. Otherwise the change goes to the similar one. Either way the write has no base, and so is a conflict with both sides.

An earlier part of the fix stays, for a device's own view: if a new app's removal has kept its base, the late write is tried once more with the removed items put back, and is a conflict if it then changes one.

**Test.** `TestAnOldAppsLateChangeToARemovedItemSparesASimilarOne` in `model/lens/removals_test.go` plays 36 stories, and the test after it 2,000 random ones, in which an ordinary merge must also stay free of conflicts. `TestARecordRemembersThatItemsHaveBeenRemoved` is in `internal/shard/space/items_away_test.go`.
The earlier part has "an old app's late change to an item that has no key, and one much like it" in `spec/vectors/lenses/items.yaml`.

**Cost.** Each such addition or removal rewrites a small row, whose format has changed, and a late change that has missed a removal reads its record. Counts cannot tell a replacement from a correction that came with the addition and removal of another item, so that is a conflict too, and shows the item twice.
A record keeps 64 tallies apart. For a writer who has missed more, any earlier removal counts as unseen. One write that replaces an item with a similar one is still a correction, since nothing says otherwise.
To read an old app's conflict with a new app's removal takes three more writes through the lenses.

**Review.** This was of the first part of the fix. The first vector fails with the Go fix undone, and both pass in TypeScript. We played 128 more stories in Go, with and without a conversion, in which the new app's edits kept their bases.
The old app changed the item once or twice, cleared a field or removed it. Around the removal, the similar item was created before or after, changed or replaced, and either app added a third. Each story in which a change reached the similar item had a conflict.
A change to an item that had been moved, not removed, followed it. We found nothing new.

A second review was of the counts. We read them for writers whose cursor says too little, and found that [an old removal doubled an item for one with no cursor](old-removal-doubles-an-item.md), which is fixed. We played no further random stories of replaced items.
