# After a restore, an item still came back in silence if either app was old, or the list had changed

**How it showed.** In a review of [the fix for lists](item-removal-overtakes-its-addition.md), with the same story. Nobody was told if Ana or Bo had a version from before the array became a list, or if a version between theirs had given the items another field.

**Cause.** An old app's array has no rule of its own, so its removals were not marked. And a lens over items gives a list a new origin, so two versions marked different fields.

**Fix.** All the forms of a list share their marks. An item with no id goes by its value. It cannot be matched with one that has an id, so to remove an item from one kind of form counts as removing any that is added to the other kind.

**Test.** `TestAnItemThatIsAddedAfterItsRemovalIsAConflictInAnyVersions` and `TestAnItemThatIsAddedAfterItWasReplacedIsAConflictInAnotherForm`, in `internal/shard/space/reordered_test.go`.

**Cost.** After a restore, an old app's removal and a new app's addition to one list are a conflict even if they are of different items, and so is the reverse. That holds only for edits from before the restore, and where the old app's items have no ids.

**Review.** The first test fails without the fix. We added the second, which fails if only a change of length is matched. We tried each pair of four versions, two of which have no ids, with a key and without.
A plain removal was always a conflict, and so was a replacement between a form with ids and one without. [A change to the item, and a replacement between two forms without ids, may not be](change-overtakes-an-addition-in-another-form.md).
