# After a restore, an item that another version has changed or replaced comes back in silence

**How it showed.** In a review of [the fix for a removal in another form](removal-overtakes-an-addition-in-another-form.md). A restore loses Bo's addition of a saw. Ana had seen it and marked it as worn, and her edit comes first. His then adds a second saw, and she is not told of that.
It takes two forms of the list, of which at least one has no ids. If neither has, and a lens has changed the items between them, the saw also comes back in silence when she has replaced it, or when his addition has replaced another item.

**Cause.** A changed item is marked as removed only by its value or its id, which the other form does not share. The mark that stands for any item is matched only between a form with ids and one without, and a change does not make it.

**Fix.** Each form with no ids has its own mark for any item, and those with ids share one. An edit from before a restore makes it if it removes or changes an item.
Such an edit in any other form is a conflict if it adds an item, or has one that cannot be followed for sure from its base.

**Test.** `TestAnAdditionThatComesAfterAChangeInAnotherFormIsAConflict` and `TestChangesInTwoFormsThatAddNoItemAreNoConflictAfterARestore`, in `internal/shard/space/reordered_test.go`.

**Cost.** After a restore, a change to one item and a later addition of another are a conflict, if both edits are from before the restore, they are in different forms, and some form has no ids. Both changes stand.

**Review.** The test fails if only a shorter array makes the mark. We played all nine pairs of three versions, with the item changed, replaced or removed, and an addition that did or did not replace another item. The colleague was told in all 72.
